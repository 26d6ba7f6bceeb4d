package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/placement"
)

const (
	// MembershipLockPrefix orders the commands that change membership, which would otherwise replace each other's tokens and
	// skip each other's node IDs.
	MembershipLockPrefix  = "/v1/node-addition"
	membershipLockTimeout = 2 * time.Minute
	// defaultFollowTimeout exceeds the time that a running server needs to reconnect to a control plane that has been down.
	defaultFollowTimeout = 30 * time.Second
)

// MembershipChange is one command that changes the map. It commits nothing until a majority of the servers follows this
// control plane, so that a copy of the control plane cannot begin a second history. It succeeds once a majority has stored
// the result, so that every later restore finds it.
type MembershipChange struct {
	majority
	operator *Operator
	servers  *Prober
	// holderCount is the number of holders before the change.
	holderCount int
	// token is the value of MembershipTokenKey, or 0 below cluster version 4.
	token uint64
}

// ChangeMembership returns the map that commit has published. preview applies the change to a copy of the current map, so that
// an invalid command is refused before it involves a server.
func (o *Operator) ChangeMembership(ctx context.Context, preview func(*placement.Map) error, commit func(*MembershipChange) (*placement.Map, error)) (*placement.Map, error) {
	unlock, err := o.lockMembership(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	current, err := o.ReadMap(ctx)
	if err != nil {
		return nil, err
	}
	changed := current.Clone()
	if err := preview(changed); err != nil {
		return nil, err
	}
	change := &MembershipChange{
		majority: majority{maps: []*placement.Map{current, changed}, confirmLoss: o.ConfirmMajorityLoss},
		operator: o, servers: NewOperatorProber(o.credentials), holderCount: len(current.ListHolders()),
	}
	defer change.servers.Close()
	if err := change.requireFollowers(ctx); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	m, err := commit(change)
	if err != nil {
		return nil, err
	}
	stored, err := change.confirm(ctx, m)
	if errors.Is(err, control.ErrMembershipPaused) {
		return nil, fmt.Errorf("a server has uploaded a map that may have undone the change, so check it and repeat the command: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("the change is in map_version=%d and takes effect, but a restore can lose it until a majority has stored it: %w", m.Version, err)
	}
	return stored, nil
}

// confirm returns a successor of m that a majority has stored, and that is later than every map of a failed command.
// A control plane that has since been replaced by an old copy may have left such a map, with any version, on a minority.
// Its CommandSequence exceeds that of a majority by at most 1, so two steps pass it.
func (c *MembershipChange) confirm(ctx context.Context, m *placement.Map) (*placement.Map, error) {
	for stepCount := 0; ; stepCount++ {
		poll := c.pollHolders(ctx, m.Version)
		if err := cmp.Or(ctx.Err(), c.require(poll.stored, poll.failures)); err != nil {
			return nil, err
		}
		if stepCount == 2 || m.ClusterVersion < format.Version4 {
			return m, nil
		}
		nextSequence := m.CommandSequence + 1
		var err error
		m, err = c.operator.UpdateMap(ctx, func(current *placement.Map) error {
			current.CommandSequence = max(current.CommandSequence, nextSequence)
			// Such a map can still replace m until the last step. Its upload pauses membership in the same transaction.
			return c.operator.checkMembershipIsResumed(ctx)
		})
		if err != nil {
			return nil, err
		}
	}
}

// requireFollowers returns nil once a majority has stored the current map, and has shown that it follows this control plane.
func (c *MembershipChange) requireFollowers(ctx context.Context) error {
	current := c.maps[0]
	if current.ClusterVersion >= format.Version4 {
		// A server receives the token only after it has uploaded whatever the map in etcd lacks, which pauses membership.
		c.token = 1 + rand.Uint64N(1<<63)
		if _, err := c.operator.Commit(ctx, nil, clientv3.OpPut(control.MembershipTokenKey, control.EncodeJSON(c.token))); err != nil {
			return err
		}
	}
	poll := c.pollHolders(ctx, current.Version)
	identity, err := c.operator.ReadIdentity(ctx)
	switch {
	case err != nil:
		return err
	case poll.newestVersion > identity.Version:
		return fmt.Errorf("the control plane is outdated: it has map_version=%d, and a server has %d", identity.Version, poll.newestVersion)
	case !c.hasHolder(poll.following):
		return fmt.Errorf("none of the %d servers that hold slots follows this control plane: start them, and check their --control", c.holderCount)
	}
	return c.require(poll.stored, poll.failures)
}

// lockMembership waits up to membershipLockTimeout for the commands that began earlier.
func (o *Operator) lockMembership(ctx context.Context) (unlock func(), _ error) {
	grantCtx, cancelGrant := context.WithTimeout(ctx, control.RequestTimeout)
	defer cancelGrant()
	lease, err := o.Etcd.Grant(grantCtx, control.RegistrationTTLSeconds)
	if err != nil {
		return nil, o.WrapError(err)
	}
	session, err := concurrency.NewSession(o.Etcd, concurrency.WithContext(ctx), concurrency.WithLease(lease.ID))
	if err != nil {
		return nil, o.WrapError(err)
	}
	unlock = func() {
		// After a cancellation of ctx, session.Close would leave the lock until its lease expires.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), control.RequestTimeout)
		defer cancel()
		session.Orphan()
		_, _ = o.Etcd.Revoke(ctx, lease.ID)
	}
	lockCtx, cancelLock := context.WithTimeout(ctx, membershipLockTimeout)
	defer cancelLock()
	if err := concurrency.NewMutex(session, MembershipLockPrefix).Lock(lockCtx); err != nil {
		unlock()
		return nil, fmt.Errorf("wait for another command that changes membership: %w", err)
	}
	return unlock, nil
}
