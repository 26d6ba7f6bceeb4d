package rpc

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newStagingPeer returns a connected Peer whose flusher always paces. The flusher sweeps only if isSweeping.
func newStagingPeer(t *testing.T, config ClientConfig, address string, isSweeping bool) *Peer {
	peer := newTestPeer(t, config, address)
	f := &flusher{wakeup: make(chan struct{}, 1)}
	f.pacer.windowStartTime = ReadClock() + time.Hour
	f.pacer.interval.Store(int64(minSweepInterval))
	peer.client.flushers.flushers = []*flusher{f}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		f.runSweeps(stop)
	}()
	stopSweeps := sync.OnceFunc(func() {
		close(stop)
		<-stopped
	})
	t.Cleanup(stopSweeps)
	for range 2 {
		require.NoError(t, awaitCall(t, peer, "echo"))
	}
	require.Same(t, f, peer.loadChannel(LaneInteractive).stagingFlusher.Load())
	if !isSweeping {
		stopSweeps()
	}
	return peer
}

func TestBatchedCallsReceiveTheirOwnReplies(t *testing.T) {
	peer := newStagingPeer(t, ClientConfig{}, startServer(t, ServerConfig{}, echoHandler), true)
	var callers sync.WaitGroup
	for caller := range 8 {
		callers.Go(func() {
			var batch Batch
			var replies sync.WaitGroup
			formatPayload := func(index uint32) string { return fmt.Sprintf("%*d", 300*int(index), caller) }
			receiver := ReceiverFunc(func(index uint32, payload []byte, err error) {
				defer replies.Done()
				assert.NoError(t, err)
				assert.Equal(t, formatPayload(index), string(payload))
			})
			for range 50 {
				for index := range uint32(14) {
					payload := Bytes(formatPayload(index))
					replies.Add(1)
					assert.NoError(t, batch.Send(peer, LaneInteractive, payload, len(payload), receiver, index))
				}
				batch.Flush()
				replies.Wait()
			}
		})
	}
	callers.Wait()
}

func TestRepeatedPayloadsHaveOnlyTheirOwnPatches(t *testing.T) {
	address := startServer(t, ServerConfig{}, echoHandler)
	// Each peer has a flusher of its own. The connection of the last is closed, so its messages are sent one by one.
	peers := []*Peer{newStagingPeer(t, ClientConfig{}, address, true), newStagingPeer(t, ClientConfig{}, address, true)}
	peers[1].loadChannel(LaneInteractive).connection.closeLink(errIdle)
	var batch Batch
	var replies sync.WaitGroup
	var encodingCount int
	for _, prefix := range []string{"first:", "the second:"} {
		formatPayload := func(index uint32) string { return fmt.Sprintf("%s%0*d.", prefix, PatchLength, index) }
		receiver := ReceiverFunc(func(index uint32, payload []byte, err error) {
			defer replies.Done()
			assert.NoError(t, err)
			assert.Equal(t, formatPayload(index), string(payload))
		})
		for index := range uint32(8) {
			replies.Add(1)
			peer, encoder := peers[index%2], countingEncoder{Bytes(formatPayload(index)), &encodingCount}
			if index == 0 {
				require.NoError(t, batch.Send(peer, LaneInteractive, encoder, 1, receiver, index))
				continue
			}
			patch := Patch{uint16(len(prefix)), [PatchLength]byte(encoder.Bytes[len(prefix):])}
			require.NoError(t, batch.Repeat(peer, LaneInteractive, encoder, 1, &patch, receiver, index))
		}
	}
	batch.Flush()
	replies.Wait()
	require.Equal(t, 2*len(peers), encodingCount)
}

type countingEncoder struct {
	Bytes
	count *int
}

func (e countingEncoder) AppendTo(destination []byte) []byte {
	*e.count++
	return e.Bytes.AppendTo(destination)
}

func TestChangeLaneSharesTheSweepsOfReads(t *testing.T) {
	peer := newStagingPeer(t, ClientConfig{}, startServer(t, ServerConfig{}, echoHandler), true)
	for range 2 {
		_, err := peer.Exchange(t.Context(), LaneChange, Bytes("echo"))
		require.NoError(t, err)
	}
	closedChannel := peer.loadChannel(LaneChange)
	require.Same(t, peer.loadChannel(LaneInteractive).stagingFlusher.Load(), closedChannel.stagingFlusher.Load())

	// A staged message stays on its lane when its connection has to be replaced.
	outcomes := make(chan callOutcome, 1)
	receiver := ReceiverFunc(func(_ uint32, payload []byte, err error) { outcomes <- callOutcome{string(payload), err} })
	var batch Batch
	require.NoError(t, batch.Send(peer, LaneChange, Bytes("echo"), 4, receiver, 0))
	closedChannel.connection.closeLink(errIdle)
	batch.Flush()
	require.Equal(t, callOutcome{payload: "echo"}, awaitValue(t, outcomes))
	require.NotSame(t, closedChannel, peer.loadChannel(LaneChange))
}

func TestNotifyDoesNotOvertakeAFlushedBatch(t *testing.T) {
	received := make(chan string, 4)
	address := startServer(t, ServerConfig{}, HandlerFunc(func(call Call, payload []byte) {
		call.Reply(nil)
		if call.IsOneWay() {
			received <- string(payload)
		}
	}))
	peer := newStagingPeer(t, ClientConfig{}, address, false)
	var batch Batch
	require.NoError(t, batch.Send(peer, LaneInteractive, Bytes("first"), 5, nil, 0))
	batch.Flush()
	require.NoError(t, peer.Notify(LaneInteractive, Bytes("second")))
	peer.loadChannel(LaneInteractive).connection.flushScheduled()
	require.Equal(t, []string{"first", "second"}, []string{awaitValue(t, received), awaitValue(t, received)})
}

func TestReceiptIsUnsentOnlyWhileAllItsMessagesAreStaged(t *testing.T) {
	peer := newStagingPeer(t, ClientConfig{}, startServer(t, ServerConfig{}, echoHandler), false)
	var batch Batch
	flushMessages := func(sizes ...int) Receipt {
		for _, size := range sizes {
			require.NoError(t, batch.Send(peer, LaneInteractive, make(Bytes, size), size, nil, 0))
		}
		return batch.Flush()
	}
	require.False(t, flushMessages().IsUnsent())
	require.False(t, flushMessages(1, maxBatchedSize+1).IsUnsent())
	receipt := flushMessages(1, 2)
	require.True(t, receipt.IsUnsent())
	peer.loadChannel(LaneInteractive).stagingFlusher.Load().staging.drainMessages()
	require.True(t, flushMessages(1).IsUnsent())
	require.False(t, receipt.IsUnsent())
}

func TestStagedCallsFailOnceAtALimitAndAtClose(t *testing.T) {
	const callLimit = 4
	address, _ := startManualServer(t, ServerConfig{})
	peer := newStagingPeer(t, ClientConfig{MaxOutstandingCalls: callLimit}, address, false)
	failures := make(chan error, 2*callLimit)
	sendCall := func(batch *Batch) error {
		return batch.Send(peer, LaneInteractive, nil, 1, ReceiverFunc(func(_ uint32, _ []byte, err error) { failures <- err }), 0)
	}
	var excessive, beforeClose, afterClose Batch
	require.NoError(t, sendCall(&beforeClose))
	require.NoError(t, sendCall(&afterClose))
	for range callLimit + 1 {
		require.NoError(t, sendCall(&excessive))
	}
	excessive.Flush()
	require.NoError(t, peer.Notify(LaneInteractive, nil))
	require.ErrorIs(t, awaitValue(t, failures), ErrQueueFull)
	require.ErrorIs(t, sendCall(&excessive), ErrQueueFull)

	beforeClose.Flush()
	peer.client.Close()
	require.Len(t, failures, callLimit+1)
	afterClose.Flush()
	for range callLimit + 2 {
		require.ErrorIs(t, awaitValue(t, failures), ErrClosed)
	}
}

func TestStagedCallRedialsAClosedConnection(t *testing.T) {
	for _, cause := range []error{errIdle, ErrConnectionLost} {
		peer := newStagingPeer(t, ClientConfig{}, startServer(t, ServerConfig{}, echoHandler), true)
		peer.loadChannel(LaneInteractive).connection.closeLink(cause)
		outcomes := make(chan callOutcome, 1)
		receiver := ReceiverFunc(func(_ uint32, payload []byte, err error) { outcomes <- callOutcome{string(payload), err} })
		var batch Batch
		require.NoError(t, batch.Send(peer, LaneInteractive, Bytes("echo"), 4, receiver, 0))
		batch.Flush()
		require.Equal(t, callOutcome{payload: "echo"}, awaitValue(t, outcomes), "cause=%v", cause)
	}
}
