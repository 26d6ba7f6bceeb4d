package feed

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/feedclient"
)

func TestAcceptedLossExpiresTheCursorsAndRestartsTheFeed(t *testing.T) {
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

	var names []string
	for _, process := range h.FilterByRole("storage") {
		names = append(names, process.ID)
	}
	// A running owner could replace its lost checkpoint by itself.
	names = append(names, "proxy-0", "proxy-1")
	h.Kill(names...)
	for _, name := range names[:11] {
		require.NoError(t, os.RemoveAll(h.GetProcess(name).DataDirectory))
	}
	h.Restart(names...)
	_, err := h.TryCommand("repair", "status", "--wait")
	require.ErrorContains(t, err, "accept-loss")
	h.RunCommand("repair", "accept-loss", "--yes")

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

// listLostRecords returns the unreadable keys that are not objects.
func (h *harness) listLostRecords() (lines []string) {
	for line := range strings.Lines(h.RunCommand("object", "list-unreadable")) {
		if !strings.Contains(line, "old/") {
			lines = append(lines, line)
		}
	}
	return lines
}
