// Package security derives all credentials for internal traffic from one
// cluster secret. Every holder of the secret is a fully trusted member.
package security

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"ecstore/internal/base/fsutil"
)

const (
	// MinSecretSize is the minimum length of a secret in bytes, excluding whitespace.
	MinSecretSize = 32
	// MACSize is the length of the result of ComputeMAC.
	MACSize = sha256.Size

	maxSecretFileSize = 4096
	fingerprintSize   = 4
	// acceptedPrefix starts a line with a secret that the process accepts from others, but does not use itself.
	acceptedPrefix = "accept:"
	// minDistinctByteCount rejects placeholders such as a repeated character.
	minDistinctByteCount = 8
)

// Credentials holds the keys derived from the cluster secret in use, and during a rotation also from
// the accepted ones. It is safe for concurrent use.
type Credentials struct {
	// macKeys starts with the key of the secret in use.
	macKeys [][]byte
	// getIdentity is lazy because a loopback cluster needs no certificates.
	getIdentity func() *identity
}

// GenerateSecretFile writes a random secret to path with mode 0600, creating
// parent directories. If path exists, it is left unchanged and the error
// matches fs.ErrExist.
func GenerateSecretFile(path string) error {
	err := fsutil.CreateDirectory(filepath.Dir(path))
	if err == nil {
		err = fsutil.CreateFile(path, append(generateSecret(), '\n'), 0o600)
	}
	if err != nil {
		return fmt.Errorf("create cluster secret file %s: %w", path, err)
	}
	return nil
}

// GenerateCredentials returns the credentials of a new in-memory secret.
func GenerateCredentials() *Credentials {
	return deriveCredentials(generateSecret())
}

// LoadCredentials reads the secret file at path; see ParseCredentials. Only its owner and its group
// may have access to it.
func LoadCredentials(path string) (*Credentials, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster secret: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("read cluster secret: %w", err)
	}
	if mode := info.Mode(); mode.IsRegular() && mode&0o006 != 0 {
		return nil, fmt.Errorf("cluster secret file %s has mode %04o, which gives every user access: run `chmod o-rwx` on it", path, mode.Perm())
	}
	content, err := io.ReadAll(io.LimitReader(file, maxSecretFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read cluster secret: %w", err)
	}
	credentials, err := ParseCredentials(content)
	if err != nil {
		return nil, fmt.Errorf("cluster secret file %s: %w", path, err)
	}
	return credentials, nil
}

// ParseCredentials derives credentials from the content of a secret file, ignoring a UTF-8 byte order mark and all whitespace.
// Each line that starts with acceptedPrefix is an accepted secret, and the other lines together are the secret in use.
func ParseCredentials(content []byte) (*Credentials, error) {
	if len(content) > maxSecretFileSize {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", maxSecretFileSize)
	}
	secrets, lineNumber := [][]byte{nil}, 0
	for line := range bytes.Lines(bytes.TrimPrefix(content, []byte("\ufeff"))) {
		lineNumber++
		line = bytes.Join(bytes.Fields(line), nil)
		accepted, isAccepted := bytes.CutPrefix(line, []byte(acceptedPrefix))
		// A missing line feed would otherwise join two secrets into a third.
		if bytes.Contains(accepted, []byte(acceptedPrefix)) {
			return nil, fmt.Errorf("line %d: %q follows other text, expected a line feed before it", lineNumber, acceptedPrefix)
		}
		if !isAccepted {
			secrets[0] = append(secrets[0], line...)
			continue
		}
		if err := validateSecret(accepted); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		secrets = append(secrets, accepted)
	}
	if err := validateSecret(secrets[0]); err != nil {
		return nil, err
	}
	return deriveCredentials(secrets...), nil
}

func validateSecret(secret []byte) error {
	if len(secret) < MinSecretSize {
		return fmt.Errorf("secret has %d bytes, expected at least %d random bytes", len(secret), MinSecretSize)
	}
	distinctBytes := map[byte]bool{}
	for _, value := range secret {
		distinctBytes[value] = true
	}
	if len(distinctBytes) < minDistinctByteCount {
		return fmt.Errorf("secret has only %d distinct byte values, expected random bytes", len(distinctBytes))
	}
	return nil
}

// ComputeMAC returns the HMAC-SHA256 of message under the secret in use. purpose separates the uses of
// the key and must not contain a zero byte.
func (c *Credentials) ComputeMAC(purpose string, message []byte) []byte {
	return computeMAC(c.macKeys[0], purpose, message)
}

// ComputeAllMACs returns the result of ComputeMAC, followed by that under each accepted secret.
func (c *Credentials) ComputeAllMACs(purpose string, message []byte) (macs [][]byte) {
	for _, key := range c.macKeys {
		macs = append(macs, computeMAC(key, purpose, message))
	}
	return macs
}

func computeMAC(key []byte, purpose string, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(append([]byte(purpose), 0))
	mac.Write(message)
	return mac.Sum(nil)
}

// VerifyMAC reports whether mac is one of ComputeAllMACs(purpose, message). Each comparison takes constant time.
func (c *Credentials) VerifyMAC(purpose string, message, mac []byte) bool {
	return slices.ContainsFunc(c.macKeys, func(key []byte) bool { return hmac.Equal(mac, computeMAC(key, purpose, message)) })
}

// GetFingerprints returns names for the secret in use and for the accepted ones, which do not reveal them.
func (c *Credentials) GetFingerprints() (used string, accepted []string) {
	for _, mac := range c.ComputeAllMACs("fingerprint", nil) {
		accepted = append(accepted, hex.EncodeToString(mac[:fingerprintSize]))
	}
	return accepted[0], accepted[1:]
}

func generateSecret() []byte {
	random := make([]byte, MinSecretSize)
	rand.Read(random)
	return hex.AppendEncode(nil, random)
}

// deriveCredentials takes the secret in use first.
func deriveCredentials(secrets ...[]byte) *Credentials {
	c := &Credentials{getIdentity: sync.OnceValue(func() *identity { return deriveIdentity(secrets) })}
	for _, secret := range secrets {
		c.macKeys = append(c.macKeys, deriveKey(secret, "mac"))
	}
	return c
}

func deriveKey(secret []byte, purpose string) []byte {
	return requireValue(hkdf.Key(sha256.New, secret, []byte("ecstore cluster secret v1"), purpose, 32))
}

// requireValue unwraps the result of a call that fails only on a programming error.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
