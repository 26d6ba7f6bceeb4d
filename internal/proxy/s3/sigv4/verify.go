package sigv4

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"slices"
	"strings"
	"sync"

	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
)

const (
	dateLength = len("20060102")
	// maxCachedKeys bounds the signing keys of one workspace.
	maxCachedKeys = 256
)

// Verifier verifies the signatures of one region. It is safe for concurrent use.
type Verifier struct {
	scopeSuffix string
	// acceptsAnyRegion says that scopeSuffix lacks the region.
	acceptsAnyRegion bool
	workspaces       sync.Pool
}

// NewVerifier returns a Verifier for region.
func NewVerifier(region string) *Verifier {
	return newVerifier("/"+region+"/s3/aws4_request", false)
}

// NewSTSVerifier returns a Verifier for one call of STS, whose clients sign for a region of their own choice. It must
// not be reused, because its cache of signing keys does not distinguish regions.
func NewSTSVerifier() *Verifier { return newVerifier("/sts/aws4_request", true) }

func newVerifier(scopeSuffix string, acceptsAnyRegion bool) *Verifier {
	v := &Verifier{scopeSuffix: scopeSuffix, acceptsAnyRegion: acceptsAnyRegion}
	v.workspaces.New = func() any { return &workspace{signers: map[signerID]hash.Hash{}} }
	return v
}

// signerID contains the secret itself, so a replaced secret never finds the old signing key.
type signerID struct {
	secret string
	date   [dateLength]byte
}

// workspace holds the buffers and signing keys of one verification at a time, so that
// verification needs neither locks nor allocation.
type workspace struct {
	signers    map[signerID]hash.Hash
	buffer     []byte
	queryBytes []byte
	parameters []encodedParameter
}

type encodedParameter struct{ name, value []byte }

func newSigner(secret, scope string) hash.Hash {
	signer := hmac.New(sha256.New, []byte("AWS4"+secret))
	for component := range strings.SplitSeq(scope, "/") {
		signer.Write([]byte(component))
		signer = hmac.New(sha256.New, signer.Sum(nil))
	}
	return signer
}

func (w *workspace) getSigner(secret, scope string) hash.Hash {
	id := signerID{secret: secret}
	copy(id.date[:], scope)
	signer := w.signers[id]
	if signer == nil {
		if len(w.signers) == maxCachedKeys {
			clear(w.signers)
		}
		signer = newSigner(secret, scope)
		w.signers[id] = signer
	}
	return signer
}

// Verify checks signature, which Parse returned for request, against the access key's secret.
func (v *Verifier) Verify(request *Request, signature *Signature, secret string) error {
	if err := checkSignedHeaders(request.Headers, signature.signedHeaders); err != nil {
		return err
	}
	w := v.workspaces.Get().(*workspace)
	defer v.workspaces.Put(w)
	signer := w.getSigner(secret, signature.scope)
	w.buffer = uri.AppendEscapedPath(append(append(w.buffer[:0], request.Method...), '\n'), request.Path)
	isCanonicalPath := string(w.buffer[len(request.Method)+1:]) == request.RawPath
	if w.matchRequest(signer, request, signature, formStandard) {
		return nil
	}
	// minio-go leaves the values of a repeated parameter in their order, as in the request of `mc watch`.
	if len(request.Query) > 1 {
		w.buffer = uri.AppendEscapedPath(append(append(w.buffer[:0], request.Method...), '\n'), request.Path)
		if w.matchRequest(signer, request, signature, formUnsortedValues) {
			return nil
		}
	}
	// The Go SDK signs a tab in a header's value as it is, and omits Unicode spaces at the ends of the value.
	if slices.ContainsFunc(request.Headers, func(header httpheader.Field) bool {
		return strings.Contains(header.Value, "\t") || strings.TrimSpace(header.Value) != header.Value
	}) {
		w.buffer = uri.AppendEscapedPath(append(append(w.buffer[:0], request.Method...), '\n'), request.Path)
		if w.matchRequest(signer, request, signature, formGoSDK) {
			return nil
		}
	}
	// Some clients sign the path in their own encoding. Both forms name the same key.
	if !isCanonicalPath {
		w.buffer = append(append(append(w.buffer[:0], request.Method...), '\n'), request.RawPath...)
		if w.matchRequest(signer, request, signature, formStandard) {
			return nil
		}
	}
	return s3err.SignatureDoesNotMatch.Errorf("the signature does not match the request; check the secret key and the signing method")
}

// checkSignedHeaders keeps the holder of a signature from adding headers that change its effect.
func checkSignedHeaders(headers httpheader.List, signedHeaders string) error {
	if !containsName(signedHeaders, "host") {
		return s3err.AccessDenied.Errorf("the host header must be signed")
	}
	for _, header := range headers {
		if needsSignature(header.Name) && !containsName(signedHeaders, header.Name) {
			return s3err.AccessDenied.Errorf("header %.64q is present but not signed", header.Name)
		}
	}
	return nil
}

// needsSignature is true for every header of S3 and of its extensions, so that a new one is protected by default.
func needsSignature(headerName string) bool {
	switch headerName {
	case "x-amz-content-sha256":
		return false // The payload hash is signed separately.
	case "x-amz-cf-id", "x-ecstore-heartbeat", "x-ecstore-interim-responses", "x-ecstore-unconfirmed-body", "x-ecstore-unconfirmed-client":
		return false // A CDN or a load balancer adds these on the way, and they affect only the timing of a request.
	}
	return strings.HasPrefix(headerName, "x-amz-") || strings.HasPrefix(headerName, "x-ecstore-")
}

func containsName(signedHeaders, name string) bool {
	for signed := range strings.SplitSeq(signedHeaders, ";") {
		if signed == name {
			return true
		}
	}
	return false
}

// canonicalForm is a way in which clients build the canonical request.
type canonicalForm uint8

const (
	formStandard canonicalForm = iota
	formUnsortedValues
	formGoSDK
)

// matchRequest completes the canonical request, whose method and path are in w.buffer, and
// compares its signature with the client's.
func (w *workspace) matchRequest(signer hash.Hash, request *Request, signature *Signature, form canonicalForm) bool {
	buffer := append(w.appendQuery(append(w.buffer, '\n'), request.Query, signature.isPresigned, form), '\n')
	previousName := ""
	for name := range strings.SplitSeq(signature.signedHeaders, ";") {
		// Strict order excludes repeated names, which would multiply the size of the buffer.
		if name <= previousName {
			return false
		}
		buffer, previousName = appendHeader(buffer, request, name, form == formGoSDK), name
	}
	buffer = append(append(append(buffer, '\n'), signature.signedHeaders...), '\n')
	buffer = append(buffer, signature.payloadHash...)
	digest := sha256.Sum256(buffer)
	w.buffer = hex.AppendEncode(signature.appendPreamble(buffer[:0], algorithm), digest[:])
	return matchSignature(signer, w.buffer, signature.value)
}

func (s *Signature) appendPreamble(buffer []byte, algorithmName string) []byte {
	for _, line := range [...]string{algorithmName, s.timestamp, s.scope} {
		buffer = append(append(buffer, line...), '\n')
	}
	return buffer
}

// matchSignature compares in constant time. It overwrites stringToSign.
func matchSignature(signer hash.Hash, stringToSign []byte, claimed string) bool {
	signer.Reset()
	signer.Write(stringToSign)
	var expected, actual [2 * sha256.Size]byte
	hex.Encode(expected[:], signer.Sum(stringToSign[:0]))
	copy(actual[:], claimed)
	return len(claimed) == len(actual) && hmac.Equal(expected[:], actual[:])
}

func (w *workspace) appendQuery(buffer []byte, query uri.Query, isPresigned bool, form canonicalForm) []byte {
	encoded, parameters := w.queryBytes[:0], w.parameters[:0]
	for _, parameter := range query {
		if isPresigned && parameter.Name == "X-Amz-Signature" {
			continue
		}
		nameOffset := len(encoded)
		encoded = uri.AppendEscaped(encoded, parameter.Name)
		valueOffset := len(encoded)
		encoded = uri.AppendEscaped(encoded, parameter.Value)
		parameters = append(parameters, encodedParameter{encoded[nameOffset:valueOffset], encoded[valueOffset:]})
	}
	slices.SortStableFunc(parameters, func(a, b encodedParameter) int {
		if order := bytes.Compare(a.name, b.name); order != 0 || form == formUnsortedValues {
			return order
		}
		return bytes.Compare(a.value, b.value)
	})
	for index, parameter := range parameters {
		if index > 0 {
			buffer = append(buffer, '&')
		}
		buffer = append(append(append(buffer, parameter.name...), '='), parameter.value...)
	}
	w.queryBytes, w.parameters = encoded, parameters
	return buffer
}

// appendHeader appends the canonical line of one header: values joined by commas, and each run of
// whitespace reduced to one space. A header that the request lacks takes its value from the query, where
// the JavaScript SDK 2 moves the x-amz-* headers that it presigns.
func appendHeader(buffer []byte, request *Request, name string, isGoSDKForm bool) []byte {
	buffer = append(append(buffer, name...), ':')
	separator, whitespace := "", " \t"
	if isGoSDKForm {
		whitespace = " "
	}
	for _, header := range request.Headers {
		if header.Name == name {
			// In any other header, an unsigned Unicode space could change the effect of the request.
			if isGoSDKForm && strings.HasPrefix(name, "x-amz-meta-") {
				header.Value = strings.TrimSpace(header.Value)
			}
			buffer, separator = appendValue(append(buffer, separator...), header.Value, whitespace), ","
		}
	}
	if separator == "" && strings.HasPrefix(name, "x-amz-") {
		for _, parameter := range request.Query {
			if strings.EqualFold(parameter.Name, name) {
				buffer, separator = appendValue(append(buffer, separator...), strings.TrimSpace(parameter.Value), whitespace), ","
			}
		}
	}
	return append(buffer, '\n')
}

func appendValue(buffer []byte, value, whitespace string) []byte {
	if strings.Contains(value, "  ") || strings.IndexByte(value, '\t') >= 0 {
		value = strings.Join(strings.FieldsFunc(value, func(c rune) bool { return strings.ContainsRune(whitespace, c) }), " ")
	}
	return append(buffer, value...)
}
