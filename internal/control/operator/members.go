package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
)

const (
	// memberChangeTimeout covers an election, and the 5 s for which etcd refuses changes after a
	// member has connected.
	memberChangeTimeout = 30 * time.Second
	memberStatusTimeout = 3 * time.Second
	memberRetryDelay    = 250 * time.Millisecond
)

// Member is one etcd member of the control plane.
type Member struct {
	// ID is hexadecimal, as in etcd's logs. A JSON number would lose its low bits in most decoders.
	ID string `json:"id"`
	// Name and Address are empty until the member has started.
	Name        string `json:"name"`
	Address     string `json:"address"`
	PeerAddress string `json:"peer_address"`
	// Reachable is false also for a member that answers, but is cut off from the others and so has no leader.
	Reachable bool `json:"reachable"`
	Leader    bool `json:"leader"`
}

// ListMembers returns the members, ordered by peer address, and asks each for its status.
func (o *Operator) ListMembers(ctx context.Context) ([]Member, error) {
	ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
	defer cancel()
	response, err := o.Etcd.MemberList(ctx)
	if err != nil {
		return nil, o.WrapError(err)
	}
	members := make([]Member, len(response.Members))
	var queries sync.WaitGroup
	for index, source := range response.Members {
		queries.Go(func() {
			member := Member{ID: fmt.Sprintf("%x", source.ID), Name: source.Name, PeerAddress: getPeerAddress(source)}
			if len(source.ClientURLs) > 0 {
				member.Address = strings.TrimPrefix(source.ClientURLs[0], control.PeerScheme)
				ctx, cancel := context.WithTimeout(ctx, memberStatusTimeout)
				defer cancel()
				if status, err := o.Etcd.Status(ctx, member.Address); err == nil {
					member.Reachable, member.Leader = status.Leader != 0, status.Leader == source.ID
				}
			}
			members[index] = member
		})
	}
	queries.Wait()
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.PeerAddress, b.PeerAddress) })
	return members, nil
}

// AddMember announces a new member and returns the Options.Members with which it must start. It
// succeeds too if peerAddress is announced and has not started.
func (o *Operator) AddMember(ctx context.Context, name, peerAddress string) (members []string, err error) {
	err = o.changeMembers(ctx, func(ctx context.Context, current []*etcdserverpb.Member) error {
		members = []string{name + "=" + peerAddress}
		isAnnounced := false
		for _, member := range current {
			if member.Name == name {
				return fmt.Errorf("member %q already exists with peer_address=%s: remove it first, or choose another name", name, getPeerAddress(member))
			} else if member.Name == "" && getPeerAddress(member) == peerAddress {
				isAnnounced = true
			} else {
				members = append(members, member.Name+"="+getPeerAddress(member))
			}
		}
		slices.Sort(members)
		if isAnnounced {
			return nil
		}
		_, err := o.Etcd.MemberAdd(ctx, []string{control.PeerScheme + peerAddress})
		return err
	})
	return members, err
}

// RemoveMember removes the member with the given name or peer address.
func (o *Operator) RemoveMember(ctx context.Context, name string) error {
	wasFound := false
	return o.changeMembers(ctx, func(ctx context.Context, current []*etcdserverpb.Member) error {
		for _, member := range current {
			if member.Name == name || getPeerAddress(member) == name {
				wasFound = true
				_, err := o.Etcd.MemberRemove(ctx, member.ID)
				return err
			}
		}
		if wasFound {
			return nil // An attempt that failed has taken effect.
		}
		return fmt.Errorf("member %q does not exist", name)
	})
}

// changeMembers calls change with the current members until it has no transient error.
func (o *Operator) changeMembers(ctx context.Context, change func(context.Context, []*etcdserverpb.Member) error) error {
	attemptChange := func() error {
		ctx, cancel := context.WithTimeout(ctx, control.RequestTimeout)
		defer cancel()
		response, err := o.Etcd.MemberList(ctx)
		if err != nil {
			return err
		}
		return change(ctx, response.Members)
	}
	for deadline := time.Now().Add(memberChangeTimeout); ; {
		if err := attemptChange(); err == nil {
			return nil
		} else if !isTransient(err) || time.Now().After(deadline) || !interruptible.Sleep(ctx, memberRetryDelay) {
			return o.WrapError(err)
		}
	}
}

// isTransient also covers the refusal of a removal that an earlier attempt has just made.
func isTransient(err error) bool {
	code := status.Code(err)
	if etcdError, found := errors.AsType[rpctypes.EtcdError](err); found {
		code = etcdError.Code()
	}
	return code == codes.Unavailable || code == codes.DeadlineExceeded || errors.Is(err, context.DeadlineExceeded) ||
		errors.Is(err, rpctypes.ErrMemberNotFound)
}

func getPeerAddress(member *etcdserverpb.Member) string {
	return strings.TrimPrefix(member.PeerURLs[0], control.PeerScheme)
}
