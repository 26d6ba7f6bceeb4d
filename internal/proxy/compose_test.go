package proxy

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// Attempts to complete one upload share a version, so a read may combine linked and copied fragments.
func TestCopiedPartsHaveTheFragmentsOfLinkedOnes(t *testing.T) {
	t.Parallel()
	p, cluster := newSmallProxy(t, t.TempDir())
	request := object.ComposeRequest{Key: "b/layer"}
	var whole []byte
	for index, size := range []int{erasure.MaxStripeLength + 5, 5 * erasure.MaxStripeLength, 0} {
		data, key := generateBody(size), object.FormatPartKey(request.Key, fmt.Sprint(index))
		info, err := p.Put(object.PutRequest{
			Key: key, Body: bytes.NewReader(data), Size: int64(size), Part: object.PartIdentity{UploadSeed: 7, Number: 2*index + 1},
			Finish: func(uint64) (string, error) { return "", nil },
		})
		require.NoError(t, err)
		request.Sources, whole = append(request.Sources, object.Source{Key: key, Size: info.Size, Checksum: info.Checksum}), slices.Concat(whole, data)
	}
	joiner, err := p.newPartJoiner(&request)
	require.NoError(t, err)
	version := generateVersionID()
	require.NoError(t, joiner.LinkParts(protocol.WriteOptions{Version: version, NeedsAllSlots: true, LandOnly: true}))
	for _, node := range cluster.Nodes[:2] {
		node.Stop()
	}
	require.NoError(t, joiner.CopyParts(version, nil))
	for _, node := range cluster.Nodes[:2] {
		node.Start(protocol.ReplicaVoter)
	}
	for _, node := range cluster.Nodes[2:6] {
		node.Stop()
	}
	checkContent(t, p, request.Key, whole, func(int) {})
}
