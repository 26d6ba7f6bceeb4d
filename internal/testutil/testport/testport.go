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

// Tests use the ports above Linux's ephemeral range, where no outgoing connection takes one.
const (
	firstPort     = 61000
	portBlockSize = 50
	blockCount    = (65536 - firstPort) / portBlockSize
)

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
	neededBlocks := (count + portBlockSize - 1) / portBlockSize
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		// Concurrent searches would take blocks from each other's ranges, and could all fail in every attempt.
		search, err := LockSharedFile("port-search", 0)
		if err != nil {
			t.Fatal(err)
		}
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
				search.Close()
				return firstPort + (block+1-neededBlocks)*portBlockSize
			}
		}
		releaseLocks()
		search.Close()
	}
	t.Fatalf("found no %d consecutive free ports from port %d", count, firstPort)
	return 0
}

func reserveBlock(block int) (*os.File, error) {
	lock, err := LockSharedFile("ports-"+strconv.Itoa(block), syscall.LOCK_NB)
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
