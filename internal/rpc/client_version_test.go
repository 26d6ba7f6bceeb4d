package rpc

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
)

func TestClientRefusesAServerBelowTheClusterVersion(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		tcp, err := listener.Accept()
		if err != nil {
			return
		}
		defer tcp.Close()
		offer := greeting{Magic: wireMagic, MinVersion: format.Version1, MaxVersion: format.Version3}
		h := handshake{stream: tcp, credentials: testCredentials, transcript: appendValue(nil, offer)}
		tcp.Write(h.transcript)
		if remote, err := h.readHello(clientMACPurpose, format.Version1); err == nil {
			h.writeHello(remote, serverMACPurpose)
		}
	}()
	client := NewClient(ClientConfig{Credentials: testCredentials})
	defer client.Close()
	client.RaiseMinVersion(format.Version4)
	_, err = client.GetPeer(1, listener.Addr().String()).Exchange(t.Context(), LaneRepair, Bytes{0})
	require.ErrorContains(t, err, "wire_version=3, below cluster_version=4")
}
