package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientLearnsTheAddressOfANewMember(t *testing.T) {
	c := startLoggingCluster(t)
	client := &Client{catalogDatabase: c.catalogDatabase, lifetime: t.Context()}
	initialAddresses := client.updateEndpoints(nil)
	require.Equal(t, c.access.Endpoints, initialAddresses)
	added := &testMember{options: ServerOptions{
		Name: "added", Directory: t.TempDir(), Credentials: testCredentials, Address: c.allocateAddress(), PeerAddress: c.allocateAddress(), Join: true,
	}}
	var err error
	added.options.Members, err = c.AddMember(t.Context(), "added", added.options.PeerAddress)
	require.NoError(t, err)
	added.start(t)
	waitUntil(t, "the new endpoint", func() bool {
		client.updateEndpoints(initialAddresses)
		return len(client.etcd.Endpoints()) > 1
	})
	require.Equal(t, append(initialAddresses, added.options.Address), client.etcd.Endpoints())
}
