package member

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
)

// A member cannot verify a database that the leader has sent, or a change that is damaged in its memory. The members
// therefore compare the hashes of their histories. Unlike etcd's own comparison, this one stops only the damaged member.

// minComparisonInterval spaces the comparisons of one member, each of which makes all members read their whole database.
const minComparisonInterval = 5 * time.Second

// unverifiedComparisonInterval applies instead while the member serves nothing.
const unverifiedComparisonInterval = 500 * time.Millisecond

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

// filterStream is a grpc.StreamServerInterceptor. A client that resumes its watch on an unverified member would get past changes.
func (v *databaseVerifier) filterStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if !v.isVerified() {
		return status.Error(codes.Unavailable, "this control member has not verified its database yet")
	}
	return handle(service, stream)
}

// awaitVerification returns nil once the database is verified, ctx has ended or etcd has stopped.
func (s *Server) awaitVerification(ctx context.Context) error {
	for delay := time.Duration(0); !s.verifier.isVerified(); delay = unverifiedComparisonInterval {
		select {
		case err := <-s.verifier.failures:
			return err
		case <-ctx.Done():
			return nil
		case <-s.etcd.Server.StopNotify():
			return nil
		case <-time.After(delay):
		}
		if err := s.compareWithPeers(ctx); err != nil {
			s.verifier.recordVerdict(err)
			return <-s.verifier.failures
		}
	}
	return nil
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

// compareWithPeers fails only if the database is damaged. A member that does not answer has no vote. One equal hash verifies the database.
// etcd stops by itself when its member is removed, and closes the database only after the goroutines of GoAttach have ended.
func (s *Server) compareWithPeers(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	s.etcd.Server.GoAttach(func() { result <- s.compareHashes(ctx) })
	select {
	case err := <-result:
		return err
	case <-s.etcd.Server.StoppingNotify():
		return nil
	}
}

func (s *Server) compareHashes(ctx context.Context) error {
	server := s.etcd.Server
	var urls []string
	for _, member := range server.Cluster().Members() {
		if member.ID != server.MemberID() {
			urls = append(urls, member.ClientURLs...)
		}
	}
	if len(server.Cluster().Members()) == 1 {
		s.verifier.unverifiedRevision.Store(0) // The only alternative for a sole member is a restore.
	}
	unverifiedRevision := s.verifier.unverifiedRevision.Load()
	if len(urls) < 2 && unverifiedRevision == 0 {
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
		peer, err := peers.Etcd.Status(ctx, url)
		if err != nil || peer.Header.Revision < unverifiedRevision {
			return true
		}
		revision = min(revision, peer.Header.Revision)
		return false
	})
	// For the revision of a compaction, etcd answers with a hash that it has cached, of the range before that compaction.
	// A member that has restarted since has no such hash. The revision 0, which means the latest, bypasses the cache.
	requestedRevision := revision
	if revision == server.KV().FirstRev() {
		requestedRevision = 0
	}
	var hashes []historyHash
	for _, url := range urls {
		ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
		response, err := peers.Etcd.HashKV(ctx, url, requestedRevision)
		cancel()
		if err == nil && response.HashRevision == revision {
			hashes = append(hashes, historyHash{response.CompactRevision, response.Hash})
		}
	}
	own, _, err := server.KV().HashStorage().HashByRev(requestedRevision)
	if err != nil || own.Revision != revision {
		return nil
	}
	ownHash := historyHash{own.CompactRevision, own.Hash}
	if ownHash.isOutvoted(hashes) {
		return fmt.Errorf("%w: two other members agree on other changes up to revision=%d", errDatabaseDamaged, revision)
	} else if slices.Contains(hashes, ownHash) {
		s.verifier.unverifiedRevision.Store(0)
	}
	return nil
}
