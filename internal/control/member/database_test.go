package member

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/protocol"
)

// discardingWriter discards its input once isHung is set.
type discardingWriter struct {
	io.Writer
	isHung *atomic.Bool
}

func (w discardingWriter) Write(data []byte) (int, error) {
	if w.isHung.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startRelay returns an address that leads to target until isHung is set, and then keeps its connections open.
func (c *testCluster) startRelay(target string, isHung *atomic.Bool) string {
	return c.startRelayAt(c.allocateAddress(), target, isHung)
}

func (c *testCluster) startRelayAt(address, target string, isHung *atomic.Bool) string {
	listener, err := net.Listen("tcp", address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				defer client.Close()
				if server, err := net.Dial("tcp", target); err == nil {
					defer server.Close()
					go io.Copy(discardingWriter{client, isHung}, server)
					io.Copy(discardingWriter{server, isHung}, client)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// waitForConsecutiveReads requires that no endpoint of operator gets requests that it cannot answer.
func waitForConsecutiveReads(t *testing.T, operator *operator.Operator) {
	readCount := 0
	waitUntil(t, "consecutive reads", func() bool {
		if _, err := operator.ReadMap(t.Context()); err != nil {
			readCount = 0
		}
		readCount++
		return readCount > 50
	})
}

func TestRequestsAvoidAHungMember(t *testing.T) {
	t.Parallel()
	c, isHung := startTestCluster(t, 1, protocol.SlotCount), new(atomic.Bool)
	operator, err := operator.New(control.Access{Endpoints: append(slices.Clone(c.access.Endpoints), c.startRelay(c.access.Endpoints[0], isHung)), TLS: c.access.TLS})
	require.NoError(t, err)
	defer operator.Close()
	waitForConsecutiveReads(t, operator)
	isHung.Store(true)
	waitForConsecutiveReads(t, operator)
}

func TestRequestsAvoidAMemberWithoutALeader(t *testing.T) {
	t.Parallel()
	c, minority := startTestCluster(t, 1, protocol.SlotCount), startTestCluster(t, 3, protocol.SlotCount)
	minority.members[1].stop()
	minority.members[2].stop()
	waitUntil(t, "the loss of the quorum", func() bool { return !minority.members[0].server.GetStatus().HasQuorum })
	operator, err := operator.New(control.Access{Endpoints: []string{c.access.Endpoints[0], minority.access.Endpoints[0]}, TLS: c.access.TLS})
	require.NoError(t, err)
	defer operator.Close()
	waitForConsecutiveReads(t, operator)
	for range 4 {
		ctx, cancel := context.WithTimeout(t.Context(), control.RequestTimeout)
		defer cancel()
		lease, err := operator.Etcd.Grant(ctx, control.RegistrationTTLSeconds)
		require.NoError(t, err)
		_, err = operator.Etcd.Revoke(ctx, lease.ID)
		require.NoError(t, err)
		_, err = operator.Etcd.MemberList(ctx)
		require.NoError(t, err)
		_, err = operator.Etcd.AlarmList(ctx)
		require.NoError(t, err)
	}
}

func TestMemberWithoutALeaderIsNotReachable(t *testing.T) {
	t.Parallel()
	c, minority := startTestCluster(t, 3, protocol.SlotCount), startTestCluster(t, 3, protocol.SlotCount)
	for _, member := range append(minority.members[1:], c.members[0]) {
		member.stop()
	}
	// A member of another control plane, which lacks its quorum, answers on the address of the stopped one.
	c.startRelayAt(c.access.Endpoints[0], minority.access.Endpoints[0], new(atomic.Bool))
	survivors, err := operator.New(control.Access{Endpoints: c.access.Endpoints[1:], TLS: c.access.TLS})
	require.NoError(t, err)
	defer survivors.Close()
	waitUntil(t, "an answer without a leader", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), control.RequestTimeout)
		defer cancel()
		status, err := survivors.Etcd.Status(ctx, c.access.Endpoints[0])
		return err == nil && status.Leader == 0
	})
	var members []operator.Member
	waitUntil(t, "the list of members", func() bool {
		members, err = survivors.ListMembers(t.Context())
		return err == nil
	})
	require.Equal(t, c.access.Endpoints[0], members[0].Address)
	require.False(t, members[0].Reachable)
}
