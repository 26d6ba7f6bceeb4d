package member

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/interruptible"
)

const (
	// defaultQuotaBytes is the size of a member's database at which etcd raises its space alarm.
	defaultQuotaBytes  = 2 << 30
	spaceCheckInterval = time.Second
	// minReclaimInterval spaces defragmentations, during which the member does not answer.
	minReclaimInterval = 10 * time.Second
)

// maintainSpace keeps the member's database below its quota until ctx ends. etcd by itself never shrinks
// the file, and its space alarm refuses every change, a key's revocation included, until it is disarmed.
func (s *Server) maintainSpace(ctx context.Context) {
	server := s.etcd.Server
	isLarge := func() bool { return server.Backend().Size() > server.Cfg.QuotaBackendBytes/4*3 }
	for interruptible.Sleep(ctx, spaceCheckInterval) {
		alarms := slices.DeleteFunc(server.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool { return alarm.Alarm != etcdserverpb.AlarmType_NOSPACE })
		if len(alarms) == 0 && !isLarge() {
			continue
		}
		err := s.discardHistory(ctx)
		for _, alarm := range alarms {
			if err == nil && !isLarge() {
				_, err = s.local.Etcd.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm))
			}
		}
		slog.Warn("reclaiming space in the control database", "database_bytes", server.Backend().Size(), "alarm_count", len(alarms), "error", err)
		interruptible.Sleep(ctx, minReclaimInterval)
	}
}

// discardHistory compacts up to the revision of the checksums, which the replay after a crash needs. A watch that is behind it loads the state again.
func (s *Server) discardHistory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	revision := cmp.Or(s.verifier.replayRevision.Load(), s.etcd.Server.KV().Rev())
	if _, err := s.local.Etcd.Compact(ctx, revision, clientv3.WithCompactPhysical()); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	return s.etcd.Server.Defragment()
}
