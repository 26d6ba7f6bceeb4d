package usage

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/clusterfile"
)

func TestTrafficCounterCountsRepliesSinceItsStart(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	sendBytes := func(sender, receiver net.Conn, count int) {
		_, err := sender.Write(make([]byte, count))
		require.NoError(t, err)
		_, err = io.ReadFull(receiver, make([]byte, count))
		require.NoError(t, err)
	}
	processes := []clusterfile.Process{{Role: clusterfile.RoleStorage, Address: listener.Addr().String()}}
	for _, replySize := range []int{3000, 500} {
		countSentBytes := StartTrafficCounter(processes)
		sendBytes(client, server, 70)
		sendBytes(server, client, replySize)
		require.Eventually(t, func() bool { return countSentBytes() == uint64(replySize) }, 10*time.Second, time.Millisecond)
	}
}
