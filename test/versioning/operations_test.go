package versioning

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/usage"
	"ecstore/internal/protocol"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/versionapi"
	"ecstore/internal/tools/feedclient"
)

func TestFeedUsageAndMovesCoverVersions(t *testing.T) {
	h := startHarness(t)
	feed, err := feedclient.Open(h.Endpoints[0]+"/"+*bucket, h.Region, aws.Credentials{AccessKeyID: h.AccessKey, SecretAccessKey: h.SecretKey})
	require.NoError(t, err)
	require.NoError(t, feed.Enable(t.Context(), 0))
	waitForEvent := func(expectedType feedapi.EventType, expectedID string) {
		h.WaitUntil("the feed ends with an event of "+expectedID, func() bool {
			page, err := feed.ReadPage(t.Context(), feedapi.CursorOldest, "", 0)
			if err != nil || len(page.Events) == 0 {
				return false
			}
			last := slices.MaxFunc(page.Events, func(a, b feedapi.Event) int { return strings.Compare(a.Sequencer, b.Sequencer) })
			return last.Key == "tile" && last.Type == expectedType && last.VersionID == expectedID
		})
	}
	large := formatContent(largeVersionPeriod)
	first, second := h.putVersion("tile", large), h.putVersion("tile", "small")
	waitForEvent(feedapi.TypeCreated, second)
	marker := h.deleteVersion("tile", nil)
	waitForEvent(feedapi.TypeDeleteMarker, marker)
	waitForUsage := func(expected usage.Bucket) {
		h.WaitUntil(fmt.Sprintf("the usage is %+v", expected), func() bool { return h.GetUsage(*bucket) == expected })
	}
	largeSize, smallSize := int64(len(large)), int64(len("small"))
	waitForUsage(usage.Bucket{Versions: 2, VersionBytes: largeSize + smallSize})

	h.RunCommand("dev", "add-node")
	h.Reload()
	h.Kill(h.servers[0])
	h.RunCommand("node", "replace", h.servers[0])
	added := h.FilterByRole("storage")
	h.servers[0] = added[len(added)-1].ID
	h.waitForRepair()
	h.Kill(h.servers[1:5]...)
	h.WaitUntil("the moved version is readable", func() bool {
		_, content, err := readBody(t.Context(), h.NewS3Client(1), "tile", first)
		return err == nil && content == large
	})
	h.Restart(h.servers[1:5]...)
	h.waitForRepair()
	h.deleteVersion("tile", &marker)
	waitForEvent(feedapi.TypeCreated, second)
	waitForUsage(usage.Bucket{Objects: 1, Bytes: smallSize, Versions: 1, VersionBytes: largeSize})
	h.deleteVersion("tile", &second)
	waitForUsage(usage.Bucket{Objects: 1, Bytes: largeSize})
	h.putVersion("tile", "small")
	waitForUsage(usage.Bucket{Objects: 1, Bytes: smallSize, Versions: 1, VersionBytes: largeSize})
}

// loseDisks returns once the loss of the disks of servers is accepted.
func (h *harness) loseDisks(servers ...string) {
	// A PUT with a slow server leaves further fragments on the others, which stay readable for a while after repair has retired them.
	h.RunCommand("repair", "status", "--wait")
	time.Sleep(protocol.DefaultTiming.GetGracePeriod())
	h.wipeDisks(servers...)
	h.WaitUntil("the loss is accepted", func() bool {
		_, _ = h.TryCommand("repair", "status", "--wait") // It ends with an error once repair is blocked.
		_, err := h.TryCommand("repair", "accept-loss", "--yes")
		return err == nil
	})
}

type lostVersion struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
}

// listLostVersions returns the lines of the first complete run of `object list-unreadable`.
func (h *harness) listLostVersions() (lines []lostVersion) {
	h.WaitUntil("the lost versions are listed", func() bool {
		output, err := h.TryCommand("object", "list-unreadable", "--json")
		if strings.Contains(fmt.Sprint(output, err), "accept-loss") {
			_, _ = h.TryCommand("repair", "accept-loss", "--yes") // The next run shows whether that remedy has worked.
		}
		lines = nil
		for text := range strings.Lines(output) {
			var line lostVersion
			if json.Unmarshal([]byte(text), &line) == nil {
				lines = append(lines, line)
			}
		}
		return err == nil
	})
	return lines
}

func TestLostVersionsAreListedAndCanBeDeleted(t *testing.T) {
	h := startHarness(t)
	// An object above 640 KiB has no whole copy, which could survive.
	content := strings.Repeat("x", 1<<20)
	expected := []string{h.putVersion("deleted", content), h.putVersion("deleted", content), h.putVersion("discarded", content)}
	h.loseDisks(h.servers[:6]...)
	var lostIDs []string
	for _, line := range h.listLostVersions() {
		lostIDs = append(lostIDs, line.VersionID)
	}
	require.ElementsMatch(t, expected, lostIDs)
	_, err := h.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: aws.String("deleted"), Body: strings.NewReader("new")})
	require.ErrorContains(t, err, "delete that version by its ID")

	h.deleteVersion("deleted", &expected[0])
	h.deleteVersion("deleted", &expected[1])
	marker, err := h.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: aws.String("discarded")},
		s3.WithAPIOptions(smithyhttp.SetHeaderValue(versionapi.DiscardHeader, "true")))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{*marker.VersionId, h.putVersion("deleted", "new"), h.putVersion("discarded", "new")}, h.listVersionIDs())
	require.NotContains(t, h.RunCommand("object", "list-unreadable"), "key=")
}

func TestRunbookForLossesKeepsTheSurvivingVersions(t *testing.T) {
	h := startHarness(t)
	// Only a head has a whole copy, so the entries of these tiles are lost, and most of the tiles are not.
	const tileCount = 24
	content, ids := strings.Repeat("x", 20_000), map[string]string{}
	for index := range tileCount {
		key := fmt.Sprint("undone-", index)
		ids[key] = h.putVersion(key, content)
		h.deleteVersion(key, new(h.putVersion(key, "bad render")))
		h.deleteVersion(fmt.Sprint("marker-", index), nil)
	}
	h.loseDisks(h.servers[:5]...)
	for _, line := range h.listLostVersions() {
		require.Contains(t, ids, line.Key)
		ids[line.Key] = ""
		h.deleteVersion(line.Key, &line.VersionID)
	}
	h.waitForRepair()
	survivorCount := 0
	for key, id := range ids {
		if id == "" {
			continue
		}
		survivorCount++
		h.putVersion(key, "next render")
		_, actual, err := readBody(t.Context(), h.s3, key, id)
		require.NoError(t, err)
		require.Equal(t, content, actual)
	}
	require.Positive(t, survivorCount)
}
