package member

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
)

// A member cannot verify a database that the leader has sent, or a change that is damaged in its memory. The members
// therefore compare the hashes of their histories. Unlike etcd's own comparison, this one stops only the damaged member.

// minComparisonInterval spaces the comparisons of one member, each of which makes all members read their whole database.
const minComparisonInterval = 5 * time.Second

// historyHash covers the changes of the keys from compactedRevision to a revision that the caller has chosen.
type historyHash struct {
	compactedRevision int64
	hash              uint32
}

// isOutvoted reports whether two of others agree on another hash for the same range of revisions.
func (h historyHash) isOutvoted(others []historyHash) bool {
	for index, other := range others {
		if other.compactedRevision == h.compactedRevision && other != h && slices.Contains(others[:index], other) {
			return true
		}
	}
	return false
}

// runComparisons returns when ctx ends, or after it has found the database damaged.
func (s *Server) runComparisons(ctx context.Context) {
	for delay := minComparisonInterval; interruptible.Sleep(ctx, delay); {
		started := time.Now()
		if err := s.compareWithPeers(ctx); err != nil {
			s.verifier.recordVerdict(err)
			return
		}
		delay = max(minComparisonInterval, verificationDelayFactor*min(time.Since(started), control.RequestTimeout))
	}
}

// compareWithPeers fails only if the database is damaged. A member that does not answer has no vote.
func (s *Server) compareWithPeers(ctx context.Context) error {
	server := s.etcd.Server
	var urls []string
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			urls = append(urls, member.ClientURLs...)
		}
	}
	if len(urls) < 2 {
		return nil
	}
	peers, err := control.Dial(control.Access{Endpoints: []string{s.address}, TLS: s.credentials.NewClientTLSConfig()})
	if err != nil {
		return nil
	}
	defer peers.Etcd.Close()
	revision := server.KV().Rev()
	urls = slices.DeleteFunc(urls, func(url string) bool {
		ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
		defer cancel()
		status, err := peers.Etcd.Status(ctx, url)
		if err == nil {
			revision = min(revision, status.Header.Revision)
		}
		return err != nil
	})
	var hashes []historyHash
	for _, url := range urls {
		ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
		response, err := peers.Etcd.HashKV(ctx, url, revision)
		cancel()
		if err == nil {
			hashes = append(hashes, historyHash{response.CompactRevision, response.Hash})
		}
	}
	own, _, err := server.KV().HashStorage().HashByRev(revision)
	if err == nil && (historyHash{own.CompactRevision, own.Hash}).isOutvoted(hashes) {
		return fmt.Errorf("%w: two other members agree on other changes up to revision=%d", errDatabaseDamaged, revision)
	}
	return nil
}
