package proxy

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// The update commits on nine servers, and a read has to resolve the tags even if its response omits them.
func TestKnownIssueInterruptedTagUpdateBlocksReadsDuringAnOutage(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key, idleKey, replyDelay = "b/tile", "b/idle", 100 * time.Millisecond
		writer, cluster := newSmallProxy(t, t.TempDir())
		reader, body := newCachingProxy(cluster, 1<<20), generateBody(100)
		for _, key := range []string{key, idleKey} {
			require.NoError(t, putBody(writer, key, bytes.NewReader(body), len(body)))
			checkContent(t, reader, key, body, func(int) {})
		}
		// Five servers fail after they have received the two rounds that precede the commit of the update.
		delayAllReplies(cluster, replyDelay.Milliseconds())
		outcome := make(chan error)
		go func() { outcome <- writer.UpdateTags(key, "tags", nil) }()
		time.Sleep(replyDelay * 3 / 2)
		for slot := range protocol.Slot(protocol.MaxUnavailableSlots + 1) {
			cluster.GetHolder(key, slot).Faults.SetSettings(fault.Settings{BlockInbound: []string{"test"}})
		}
		require.Error(t, <-outcome)
		state, err := cluster.GetHolder(key, protocol.SlotCount-1).GetStore().GetState(key)
		require.NoError(t, err)
		require.Equal(t, "tags", state.State.Values[protocol.RegisterTags])
		checkContent(t, reader, idleKey, body, func(int) {})
		_, _, err = object.ReadContent(reader, key)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}
