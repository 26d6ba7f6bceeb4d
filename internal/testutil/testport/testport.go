// Package testport gives tests consecutive free ports that stay theirs while a server restarts.
package testport

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"
)

const portBlockSize = 50

// portRanges lie outside Linux's ephemeral range, so no outgoing connection takes one of their ports.
// Together they hold about 80 dev clusters. A range includes first and excludes end.
var portRanges = []struct{ first, end int }{{12000, 20000}, {61000, 65500}}

// LockSharedFile locks a file that all test processes of this user share. flags are added
// to LOCK_EX.
func LockSharedFile(name string, flags int) (*os.File, error) {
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

// Reserve returns the first of count consecutive free loopback ports, which no other test
// receives until this one ends.
func Reserve(t testing.TB, count int) int {
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		if firstPort, isReserved := tryReserve(t, count); isReserved {
			return firstPort
		}
	}
	t.Fatalf("found no %d consecutive free ports in the ranges %v", count, portRanges)
	return 0
}

func tryReserve(t testing.TB, count int) (firstPort int, isReserved bool) {
	// Concurrent searches would take blocks from each other's ranges, and could all fail in every attempt.
	search, err := LockSharedFile("port-search", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer search.Close()
	var locks []*os.File
	releaseLocks := func() {
		for _, lock := range locks {
			lock.Close()
		}
		locks = nil
	}
	for _, portRange := range portRanges {
		for port := portRange.first; port < portRange.end; port += portBlockSize {
			lock, err := reserveBlock(port)
			if err != nil {
				releaseLocks()
				continue
			}
			locks = append(locks, lock)
			if len(locks)*portBlockSize >= count {
				t.Cleanup(releaseLocks)
				return port - (len(locks)-1)*portBlockSize, true
			}
		}
		releaseLocks()
	}
	return 0, false
}

func reserveBlock(firstPort int) (*os.File, error) {
	lock, err := LockSharedFile("ports-"+strconv.Itoa(firstPort), syscall.LOCK_NB)
	if err != nil {
		return nil, err
	}
	for offset := range portBlockSize {
		listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(firstPort+offset))
		if err != nil {
			return nil, errors.Join(err, lock.Close())
		}
		listener.Close()
	}
	return lock, nil
}
