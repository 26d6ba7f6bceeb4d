package compatibility

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/coordinator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// At version 3, a conditional PUT fences a DELETE that has failed before it: the tombstone sorts above the PUT, and
// only the fence keeps it from being committed. Version 4 creates no fences, but must honor the stored ones.

const fenceBucket = "fences"

// hiddenServers get the tombstone. They are as many as a conditional PUT can do without.
var hiddenServers = formatServerNames(0, protocol.MaxUnavailableSlots)

// partialSender loses the commits to all slots but reached.
type partialSender struct {
	quorum.Sender
	reached protocol.SlotSet
}

func (s partialSender) Send(slot protocol.Slot, tag quorum.Tag, request *protocol.Request) bool {
	return request.Kind == protocol.RequestCommit && !s.reached.Contains(slot) || s.Sender.Send(slot, tag, request)
}

// observedDelete records the slots that have reported its tombstone.
type observedDelete struct {
	change.Delete
	version protocol.VersionID
	holders protocol.SlotSet
}

func (d *observedDelete) HandleReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	if reply.State.ID.Version.ID == d.version {
		d.holders.Add(slot)
	}
	d.Delete.HandleReply(slot, tag, reply)
}

// failDelete leaves a reservation of key on all servers, and a tombstone only on reachedServers, as a proxy does that dies during its commit.
func failDelete(t *testing.T, cluster *devclustertest.Cluster, bucketName, key string, reachedServers []string) {
	operator := connectOperator(t, cluster)
	clusterMap, err := operator.ReadMap(t.Context())
	require.NoError(t, err)
	stored, err := operator.ReadBucket(t.Context(), bucketName)
	require.NoError(t, err)
	transport := rpc.NewClient(rpc.ClientConfig{ClusterID: clusterMap.ClusterID, Name: "test", Credentials: loadCredentials(t, cluster.Directory)})
	defer transport.Close()
	servers := coordinator.NewCluster(coordinator.Config{Client: transport, GetMap: func() *placement.Map { return clusterMap }, Timing: protocol.DefaultTiming})
	run, deletion := new(coordinator.Run), new(observedDelete)
	route := run.Prepare(servers, stored.FormatKey(key), rpc.LaneInteractive, coordinator.PurposeWrite)
	sender := partialSender{Sender: route.Sender}
	for _, name := range reachedServers {
		slot, _ := route.Assignment.FindSlot(clusterMap.FindNode(name).ID)
		sender.reached.Add(slot)
	}
	route.Sender = sender
	rand.Read(deletion.version[:])
	deletion.Init(route, deletion.version, change.Origin{WallNanos: uint64(time.Now().UnixNano())})
	require.Error(t, run.Execute(deletion))
	require.Equal(t, sender.reached, deletion.holders)
}

// fenceFailedDelete has the proxy replace key conditionally after a failed DELETE. No other process reaches hiddenServers
// afterwards, until revealServers.
func (u *upgrade) fenceFailedDelete(proxyIndex int, key string) {
	ctx, client := u.t.Context(), u.NewS3Client(proxyIndex)
	base, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(fenceBucket), Key: &key, Body: bytes.NewReader([]byte("base"))})
	require.NoError(u.t, err)
	peers := u.listNames(clusterfile.RoleStorage, clusterfile.RoleProxy)
	u.SetFaults(fault.Settings{BlockInbound: peers, BlockOutbound: peers}, hiddenServers...)
	failDelete(u.t, u.Cluster, fenceBucket, key, hiddenServers)
	_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(fenceBucket), Key: &key, Body: bytes.NewReader([]byte(key)), IfMatch: base.ETag})
	require.NoError(u.t, err)
}

func (u *upgrade) revealServers() { u.SetFaults(fault.Settings{}, hiddenServers...) }

// clearFaultFiles is revealServers for stopped servers.
func (u *upgrade) clearFaultFiles(names ...string) {
	for _, name := range names {
		path, _ := u.GetProcess(name).LookupFlag("--fault-file")
		require.NoError(u.t, fault.WriteSettings(path, fault.Settings{}))
	}
}

// requireFencedDeletesLost requires that each key has the body of its conditional PUT, and accepts the next one.
func (u *upgrade) requireFencedDeletesLost(proxyIndex int, keys ...string) {
	ctx, client := u.t.Context(), u.NewS3Client(proxyIndex)
	for _, key := range keys {
		output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: aws.String(fenceBucket), Key: &key})
		require.NoError(u.t, err, "key=%q", key)
		var body bytes.Buffer
		_, err = body.ReadFrom(output.Body)
		require.NoError(u.t, errors.Join(err, output.Body.Close()))
		require.Equal(u.t, key, body.String())
		_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(fenceBucket), Key: &key, Body: bytes.NewReader([]byte("next")), IfMatch: output.ETag})
		require.NoError(u.t, err, "key=%q", key)
	}
}
