// Package devclustertest runs real ecstore processes for tests. `go test` does not know that such a
// test depends on the whole program, so run it with -count=1 outside cmd/ecstore.
package devclustertest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Tests use the ports above Linux's ephemeral range, where no outgoing connection takes one.
const (
	firstPort     = 61000
	portBlockSize = 50
	blockCount    = (65536 - firstPort) / portBlockSize
)

// lockSharedFile locks a file that all test processes of this user share.
func lockSharedFile(name string, flags int) (*os.File, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(cacheDirectory, "ecstore-test")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(directory, name+".lock"))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|flags); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// buildOnce keeps one binary per checkout, which `go build` relinks only after a change.
var buildOnce = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	name := fmt.Sprintf("ecstore-%.8x", sha256.Sum256(moduleFile))
	lock, err := lockSharedFile(name, 0)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(filepath.Dir(lock.Name()), name)
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "ecstore/cmd/ecstore").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the ecstore binary of this checkout.
func BuildBinary(t testing.TB) string {
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// ReservePorts returns the first of count consecutive free loopback ports, which no other test
// receives until this one ends.
func ReservePorts(t testing.TB, count int) int {
	neededBlocks := (count + portBlockSize - 1) / portBlockSize
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		var locks []*os.File
		releaseLocks := func() {
			for _, lock := range locks {
				lock.Close()
			}
			locks = nil
		}
		for block := range blockCount {
			lock, err := reserveBlock(block)
			if err != nil {
				releaseLocks()
				continue
			}
			if locks = append(locks, lock); len(locks) == neededBlocks {
				t.Cleanup(releaseLocks)
				return firstPort + (block+1-neededBlocks)*portBlockSize
			}
		}
		releaseLocks()
	}
	t.Fatalf("found no %d consecutive free ports from port %d", count, firstPort)
	return 0
}

func reserveBlock(block int) (*os.File, error) {
	lock, err := lockSharedFile("ports-"+strconv.Itoa(block), syscall.LOCK_NB)
	if err != nil {
		return nil, err
	}
	for offset := range portBlockSize {
		listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(firstPort+block*portBlockSize+offset))
		if err != nil {
			return nil, errors.Join(err, lock.Close())
		}
		listener.Close()
	}
	return lock, nil
}
