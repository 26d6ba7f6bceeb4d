package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
)

func TestClientLearnsTheAddressOfANewMember(t *testing.T) {
	c := startLoggingCluster(t)
	client := &client.Client{DB: c.DB, Lifetime: t.Context()}
	initialAddresses := client.UpdateEndpoints(nil)
	require.Equal(t, c.access.Endpoints, initialAddresses)
	added := &testMember{options: Options{
		Name: "added", Directory: t.TempDir(), Credentials: controltest.Credentials, Address: c.allocateAddress(), PeerAddress: c.allocateAddress(), Join: true,
	}}
	var err error
	added.options.Members, err = c.AddMember(t.Context(), "added", added.options.PeerAddress)
	require.NoError(t, err)
	added.start(t)
	waitUntil(t, "the new endpoint", func() bool {
		client.UpdateEndpoints(initialAddresses)
		return len(client.Etcd.Endpoints()) > 1
	})
	require.Equal(t, append(initialAddresses, added.options.Address), client.Etcd.Endpoints())
}
