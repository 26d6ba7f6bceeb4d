package proxy

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// linkFaultingJoiner calls applyFault between the first landing of the links and the one that commits them.
type linkFaultingJoiner struct {
	*partJoiner
	applyFault func()
}

func (j linkFaultingJoiner) LinkParts(options change.WriteOptions) error {
	if !options.LandOnly {
		j.applyFault()
	}
	return j.partJoiner.LinkParts(options)
}

func TestKnownIssueCompletionWithHandoffLinksFailsIfThreeServersStall(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, cluster := newSmallProxy(t, t.TempDir())
		request, _ := putParts(t, p, pieceLength, pieceLength)
		cluster.GetHolder(request.Key, protocol.SlotCount-1).Stop()
		joiner, err := p.newPartJoiner(&request)
		require.NoError(t, err)
		stallServers := func() {
			for slot := range protocol.Slot(3) {
				cluster.GetHolder(request.Key, slot).Faults.SetSettings(fault.Settings{BlockInbound: []string{fault.AllPeers}})
			}
		}
		completion := change.Completion{UploadRecord: p.newUploadRecord(request.Key, nil, func() {}), Joiner: linkFaultingJoiner{joiner, stallServers}, Version: generateVersionID()}
		completion.RecordKey = request.RecordKey
		err = completion.Run()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		require.ErrorIs(t, err, protocol.ErrDeadline)
	})
}

// usageFS reports a file system without free space once isFull is set.
type usageFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (f *usageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const capacityBytes = 1 << 40
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: capacityBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes}, nil
}

// The handoffs of slot 0 go to slots 1 to 5, so the full server gets only its own link.
func TestKnownIssueOneFullServerRefusesACompletionWhileAnotherIsDown(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, cluster := newSmallProxy(t, t.TempDir())
		fullNode := cluster.GetHolder("b/layer", protocol.SlotCount-1)
		fullNode.Stop()
		disk := &usageFS{FS: fullNode.FS}
		fullNode.FS = disk
		fullNode.Start(protocol.ReplicaVoter)
		request, whole := putParts(t, p, pieceLength, pieceLength)
		time.Sleep(time.Second) // All servers store the parts meanwhile.
		disk.isFull.Store(true)
		require.Eventually(t, fullNode.GetStore().IsFull, time.Minute, time.Second)
		cluster.GetHolder(request.Key, 0).Stop()
		require.NoError(t, putBody(p, "b/other", bytes.NewReader(whole), len(whole)))
		time.Sleep(time.Minute) // No server counts as slow afterwards.
		err := p.Compose(request)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		require.ErrorIs(t, err, object.ErrNoSpace)
	})
}
