package health

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/tools/devcluster"
)

// commitWithoutConfirm leaves on the named servers the marker of a new object whose fragments are lost. No signal can stop a
// server reliably between a commit and its confirm.
func (h *harness) commitWithoutConfirm(key string, names []string) {
	config, err := devcluster.ReadConfig(h.Directory)
	require.NoError(h.t, err)
	credentials, err := security.LoadCredentials(config.GetSecretFile())
	require.NoError(h.t, err)
	session, err := operator.New(control.Access{Endpoints: config.GetControlEndpoints(), TLS: credentials.NewClientTLSConfig(), Credentials: credentials})
	require.NoError(h.t, err)
	defer session.Close()
	m, err := session.ReadMap(h.t.Context())
	require.NoError(h.t, err)
	current, err := session.ReadCatalog(h.t.Context())
	require.NoError(h.t, err)
	client := rpc.NewClient(rpc.ClientConfig{ClusterID: m.ClusterID, Name: "test", Credentials: credentials})
	defer client.Close()

	storeKey := current.Catalog.Buckets[bucket].FormatKey(key)
	partition := m.GetPartition(storeKey)
	for _, node := range m.Nodes {
		if !slices.Contains(names, node.Name) {
			continue
		}
		exchangeScan := func(changes ...protocol.Request) *protocol.ScanReply {
			request := protocol.ScanRequest{Partition: partition, Assignment: m.Partitions[partition], Keys: []string{storeKey}, Changes: changes}
			payload, err := client.GetPeer(uint32(node.ID), node.Address).Exchange(h.t.Context(), rpc.LaneRepair, rpc.Bytes(wire.AppendScanRequest(nil, &request)))
			require.NoError(h.t, err)
			reply, err := wire.DecodeScanReply(payload)
			require.NoError(h.t, err)
			return reply
		}
		version := protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{1}}
		state := protocol.State{ID: protocol.StateID{Version: version}, Marker: &protocol.Marker{Size: protocol.MaxCopySize + 1}}
		h.waitUntil("the marker", func() bool {
			deadline := exchangeScan().Clock
			deadline.Uptime += protocol.DefaultTiming.Deadline
			commit := protocol.Request{Kind: protocol.RequestCommit, Partition: partition, Epoch: m.Partitions[partition].Epoch, Key: storeKey, Deadline: deadline, State: state}
			return exchangeScan(commit).Entries[0].State.ID == state.ID
		})
	}
}

func TestAcceptLossKeepsAWriteWithoutConfirms(t *testing.T) {
	for _, lostCount := range []int{5, 10} {
		t.Run(fmt.Sprint(lostCount), func(t *testing.T) {
			h := startHarness(t, 14)
			lost := formatNames(0, lostCount)
			h.Kill(lost...)
			h.removeDirectories(lost...)
			h.commitWithoutConfirm("unconfirmed", formatNames(lostCount, 14))
			h.Restart(lost...)
			if lostCount == 5 {
				h.waitForVoters(lost...)
			}
			h.RunCommand("repair", "accept-loss", "--yes")
			h.waitForVoters(lost...)
			require.Contains(t, h.listUnreadableKeys(), "unconfirmed")

			// Every change in a versioned bucket is conditional, and needs the current state.
			_, err := h.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: aws.String("unconfirmed"), IfMatch: aws.String("*")})
			require.NoError(t, err)
			require.NotContains(t, h.listUnreadableKeys(), "unconfirmed")
		})
	}
}

func TestDeletionOfAListedObjectSparesItsOverwrite(t *testing.T) {
	h := startHarness(t, 14)
	h.putObjectsWithoutWholeCopies()
	h.wipeServers(formatNames(0, 5)...)
	h.waitForVoters(formatNames(0, 5)...)
	h.RunCommand("repair", "accept-loss", "--yes")
	etags := map[string]string{}
	for line := range strings.Lines(h.RunCommand("object", "list-unreadable", "--json")) {
		var object struct{ Key, ETag string }
		require.NoError(t, json.Unmarshal([]byte(line), &object))
		etags[object.Key] = object.ETag
	}
	deleteListed := func(key string) error {
		require.NotEmpty(t, etags[key])
		_, err := h.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: &key, IfMatch: aws.String(etags[key])})
		return err
	}
	require.NoError(t, h.putObject("0"))
	require.ErrorContains(t, deleteListed("0"), "PreconditionFailed")
	require.NoError(t, h.getObject("0"))
	require.NoError(t, deleteListed("1"))
}
