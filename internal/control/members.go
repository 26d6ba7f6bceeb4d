package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

const peerScheme = "https://"

// Member is one etcd member of the control plane.
type Member struct {
	ID uint64 `json:"id"`
	// Name and Address are empty until the member has started.
	Name        string `json:"name"`
	Address     string `json:"address"`
	PeerAddress string `json:"peer_address"`
	Reachable   bool   `json:"reachable"`
	Leader      bool   `json:"leader"`
}

// ListMembers returns the members, ordered by peer address, and asks each for its status.
func (o *Operator) ListMembers(ctx context.Context) ([]Member, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := o.etcd.MemberList(ctx)
	if err != nil {
		return nil, o.wrapError(err)
	}
	members := make([]Member, len(response.Members))
	runConcurrently(len(members), func(index int) {
		source := response.Members[index]
		member := Member{ID: source.ID, Name: source.Name, PeerAddress: strings.TrimPrefix(source.PeerURLs[0], peerScheme)}
		if len(source.ClientURLs) > 0 {
			member.Address = strings.TrimPrefix(source.ClientURLs[0], peerScheme)
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			if status, err := o.etcd.Status(ctx, member.Address); err == nil {
				member.Reachable, member.Leader = true, status.Leader == source.ID
			}
		}
		members[index] = member
	})
	slices.SortFunc(members, func(a, b Member) int { return strings.Compare(a.PeerAddress, b.PeerAddress) })
	return members, nil
}

// AddMember announces a new member and returns the ServerOptions.Members with which it must start.
func (o *Operator) AddMember(ctx context.Context, name, peerAddress string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := o.etcd.MemberAdd(ctx, []string{peerScheme + peerAddress})
	if err != nil {
		return nil, o.wrapError(err)
	}
	members := []string{name + "=" + peerAddress}
	for _, member := range response.Members {
		if member.ID != response.Member.ID {
			members = append(members, member.Name+"="+strings.TrimPrefix(member.PeerURLs[0], peerScheme))
		}
	}
	slices.Sort(members)
	return members, nil
}

// RemoveMember removes the member with the given name or peer address.
func (o *Operator) RemoveMember(ctx context.Context, name string) error {
	members, err := o.ListMembers(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(members, func(member Member) bool { return member.Name == name || member.PeerAddress == name })
	if index < 0 {
		return fmt.Errorf("control member %q does not exist", name)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, err := o.etcd.MemberRemove(ctx, members[index].ID); err != nil {
		return o.wrapError(err)
	}
	return nil
}
