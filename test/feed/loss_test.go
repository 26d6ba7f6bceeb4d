package feed

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/protocol"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/feedclient"
)

func TestAcceptedLossExpiresTheCursorsAndRestartsTheFeed(t *testing.T) {
	t.Parallel()
	for _, diskCount := range []int{11, 14} {
		t.Run(fmt.Sprint(diskCount, " disks"), func(t *testing.T) { testAcceptedLoss(t, diskCount) })
	}
}

func testAcceptedLoss(t *testing.T, diskCount int) {
	t.Parallel()
	h := newHarness(t, devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}}), "tiles")
	require.NoError(t, h.feed.Enable(t.Context(), 0))
	for index := range 20 {
		h.putObject(fmt.Sprint("old/", index), "tile")
	}
	h.WaitUntil("the feed has a segment", func() bool {
		page, err := h.feed.ReadPage(t.Context(), feedapi.CursorOldest, "", 0)
		return err == nil && len(page.Events) > 0
	})
	require.NoError(t, h.feed.StoreCursor(t.Context(), "backup", feedapi.CursorNow))

	h.loseDisks(diskCount)

	stored, err := h.feed.LoadCursor(t.Context(), "backup")
	require.NoError(t, err)
	h.WaitUntil("the stored cursor has expired", func() bool {
		_, err := h.feed.ReadPage(t.Context(), stored, "", 0)
		return feedclient.HasCode(err, s3err.CursorExpired)
	})
	// `ecstore notify --skip-gaps` continues at the oldest event, which must follow the lost segments.
	h.WaitUntil("the feed has an event of a new object", func() bool {
		h.putObject("new", "tile")
		page, err := h.feed.ReadPage(t.Context(), feedapi.CursorOldest, "", 0)
		return err == nil && len(page.Events) > 0 && page.Events[len(page.Events)-1].Key == "new" && !page.Watermark.IsZero()
	})
	require.Empty(t, h.listLostRecords())
}

// loseDisks wipes count servers, and accepts the loss.
func (h *harness) loseDisks(count int) {
	var names []string
	for _, process := range h.FilterByRole("storage") {
		names = append(names, process.ID)
	}
	// A running owner could replace its lost checkpoint by itself.
	names = append(names, "proxy-0", "proxy-1")
	h.Kill(names...)
	for _, name := range names[:count] {
		require.NoError(h.t, os.RemoveAll(h.GetProcess(name).DataDirectory))
	}
	h.Restart(names...)
	_, err := h.TryCommand("repair", "status", "--wait")
	require.ErrorContains(h.t, err, "accept-loss")
	h.RunCommand("repair", "accept-loss", "--yes")
}

func TestReplicationAfterALossAtEitherSite(t *testing.T) {
	t.Parallel()
	options := devclustertest.Options{Arguments: []string{"--partitions", "8"}}
	r := newReplication(newHarness(t, devclustertest.Start(t, options), "tiles"), newHarness(t, devclustertest.Start(t, options), "tiles"))
	// No server has a whole copy of an object of this size.
	content := strings.Repeat("tile", 256<<10)
	for _, key := range []string{"overwritten", "deleted", "tagged", "unchanged"} {
		r.source.putObject(key, content)
	}
	r.catchUp()
	r.destination.loseDisks(11)
	r.source.putObject("overwritten", "second")
	r.source.deleteObject("deleted")
	r.source.putTag("tagged", "infrared")
	r.catchUp()
	require.NotContains(t, r.destination.RunCommand("object", "list-unreadable"), "overwritten")
	r.requireCopy(`(?m)^2 copied .* 1 unchanged`)
	r.requireEqualObjects()

	// The replica now has the only copies, which the comparison after the source's loss must keep.
	expected := r.destination.readObjects()
	r.source.loseDisks(11)
	require.Contains(t, r.catchUp(), "the change feed has lost events")
	require.Equal(t, expected, r.destination.readObjects())
}

// After the interruption the partitions take writes and all records are readable, so the servers show no loss.
func TestRepetitionOfAnInterruptedAcceptLossExpiresTheCursors(t *testing.T) {
	t.Parallel()
	h := newHarness(t, devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}}), "tiles")
	require.NoError(t, h.feed.Enable(t.Context(), 0))
	start, err := h.feed.ReadPage(t.Context(), feedapi.CursorNow, "", 0)
	require.NoError(t, err)

	config, err := devcluster.ReadConfig(h.Directory)
	require.NoError(t, err)
	credentials, err := security.LoadCredentials(config.GetSecretFile())
	require.NoError(t, err)
	interrupted, err := operator.New(control.Access{Endpoints: config.GetControlEndpoints(), TLS: credentials.NewClientTLSConfig(), Credentials: credentials})
	require.NoError(t, err)
	defer interrupted.Close()
	h.RunCommand("repair", "status", "--wait")
	require.NoError(t, interrupted.AcceptLoss(t.Context(), credentials, &operator.Loss{Partitions: []protocol.PartitionID{0}}))

	require.Contains(t, h.RunCommand("repair", "accept-loss", "--yes"), "No partition is blocked")
	h.WaitUntil("the cursor has expired", func() bool {
		_, err := h.feed.ReadPage(t.Context(), start.Cursor, "", 0)
		return feedclient.HasCode(err, s3err.CursorExpired)
	})
	pending, err := interrupted.ReadKeys(t.Context(), control.FeedRestartKey)
	require.NoError(t, err)
	require.Zero(t, pending.Count, "each further run would expire the cursors again")
}

// listLostRecords returns the unreadable keys that are not objects.
func (h *harness) listLostRecords() (lines []string) {
	for line := range strings.Lines(h.RunCommand("object", "list-unreadable")) {
		if !strings.Contains(line, "old/") {
			lines = append(lines, line)
		}
	}
	return lines
}
