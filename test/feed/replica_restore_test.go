package feed

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol/stamp"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// changeAndLoseKeys follows a copy of the keys of putRestoredKeys. It returns the objects that a restore must leave as they are.
func (r *replication) changeAndLoseKeys() (survivors map[string]string) {
	r.source.putObject("overwritten", "second")
	r.source.putTag("tagged", "infrared")
	r.source.deleteObject("deleted")
	r.source.putObject("created", "second")
	survivors = r.source.readObjects()
	delete(survivors, "rolled-back")
	r.replicateLostWrite("rolled-back", "last copy")
	r.replicateLostWrite("absent", "last copy")
	return survivors
}

func (h *harness) putRestoredKeys() {
	for _, key := range []string{"overwritten", "tagged", "deleted", "rolled-back", "unchanged"} {
		h.putObject(key, "first")
	}
}

func (r *replication) requireRestoredKeys(survivors map[string]string) {
	expected, copies := maps.Clone(survivors), r.destination.readObjects()
	expected["absent"], expected["rolled-back"] = copies["absent"], copies["rolled-back"]
	require.Equal(r.source.t, expected, r.source.readObjects())
}

func testRestoreFromTheReplica(r *replication) {
	a, b, t := r.source, r.destination, r.source.t
	a.putRestoredKeys()
	r.catchUp()
	survivors := r.changeAndLoseKeys()

	// A client writes a lost key while the restore reads its copy.
	r.replicateLostWrite("raced", "last copy")
	restore := newReplication(b, a)
	var race sync.Once
	restore.sourceLocation = b.startRelay(func(response *http.Response) {
		if response.Request.Method == http.MethodGet && strings.HasSuffix(response.Request.URL.Path, "/raced") {
			race.Do(func() {
				_, err := a.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &a.bucket, Key: new("raced")})
				assert.NoError(t, err)
			})
		}
	})
	restore.requireCopyFailure("is the replica of", "--delete")
	restore.requireCopy(`(?m)^2 copied .* 1 unchanged, 0 deleted, 0 failed, 4 different but not lost$`)
	r.requireRestoredKeys(survivors)

	// Conditional writes and tag updates keep the sequencers of the restored keys below the stamps of their copies.
	_, err := a.s3.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &a.bucket, Key: new("absent"), IfMatch: new("*"), Body: strings.NewReader("third")})
	require.NoError(t, err)
	a.putTag("rolled-back", "infrared")
	r.catchUp()
	r.requireEqualObjects()
	a.putTag("rolled-back", "night")
	r.catchUp()
	r.requireEqualObjects()
}

func testRestoreFromABackup(r *replication) {
	a, t := r.source, r.source.t
	a.putRestoredKeys()
	r.requireCopy(`^5 copied`)
	survivors := r.changeAndLoseKeys()
	restore := newReplication(r.destination, a)
	restore.requireCopyFailure(`(?s)"overwritten".*--only-lost.*2 copied .* 3 failed`)
	r.requireRestoredKeys(survivors)
	restore.requireCopy(`^0 copied .* 3 unchanged, 0 deleted, 0 failed, 3 different but not lost`, "--only-lost")
	r.requireRestoredKeys(survivors)
	restore.requireCopy(`^3 copied`, "--overwrite")
	objects := a.readObjects()
	delete(objects, "created")
	require.Equal(t, r.destination.readObjects(), objects)

	// Each side now gets a stamp of the other, and the backup still follows its source.
	for _, style := range []string{"night", "day"} {
		a.putTag("overwritten", style)
		restore.requireCopyFailure(`"overwritten".*--only-lost`)
		r.requireCopy(`0 failed`)
		r.requireEqualObjects()
	}
}

// The relay answers as a proxy of cluster version 4, which reports no ages.
func testRestoreWithoutAgesKeepsAStateWithALowerStamp(r *replication) {
	r.source.putObject("tile", "written after the loss")
	r.replicateLostWrite("tile", "written before the loss")
	expected := r.source.readObjects()
	restore := newReplication(r.destination, r.source)
	restore.sourceLocation = r.destination.startRelay(func(response *http.Response) { response.Header.Del(stamp.AgeHeader) })
	restore.requireCopyFailure(`"tile".*upgrade the proxies`, "--only-lost")
	require.Equal(r.source.t, expected, r.source.readObjects())
}

func testCopyKeepsTagsThatTheSourceHasLost(r *replication) {
	t := r.source.t
	r.source.putObject("tile", "first")
	r.source.putTag("tile", "old")
	r.requireCopy(`^1 copied`)
	lost := r.source.readStamp("tile")
	lost.Tags.SetNanos(lost.Tags.Nanos() + 1)
	response := r.destination.sendToTarget(r.destination.getCredentials(), http.MethodPut, "/tile?tagging&"+stamp.WriteParameter+"="+lost.String(),
		"<Tagging><TagSet><Tag><Key>style</Key><Value>lost</Value></Tag></TagSet></Tagging>")
	require.Equal(t, http.StatusOK, response.StatusCode)
	expected := r.destination.readObjects()
	r.requireCopyFailure("the destination has a newer state")
	r.requireRefusal("except for 1 keys that keep failing", "--overwrite")
	newReplication(r.destination, r.source).requireCopy(`(?m)^1 copied`)
	require.Equal(t, expected, r.source.readObjects())
	r.source.putTag("tile", "new")
	r.catchUp()
	r.requireEqualObjects()
}

// The relay answers as a source that has lost its keys, or has reclaimed their tombstones.
func testOnlyARemovalEventDeletesAKeyWithoutARecord(r *replication) {
	source, t := r.source, r.source.t
	for _, key := range []string{"overwritten", "tagged", "deleted", "recreated"} {
		source.putObject(key, "first")
	}
	r.catchUp()
	source.putObject("overwritten", "second")
	source.putTag("tagged", "infrared")
	source.deleteObject("deleted")
	source.deleteObject("recreated")
	r.replicateLostWrite("recreated", "last copy")
	r.sourceLocation = source.startRelay(func(response *http.Response) {
		if current := response.Header.Get(stamp.Header); current != "" {
			response.Body.Close()
			response.StatusCode, response.Body, response.ContentLength = http.StatusNotFound, http.NoBody, 0
			response.Header = http.Header{stamp.Header: {current[:min(len(current), 2*len(stamp.Origin{}))]}}
		}
	})
	r.catchUp()
	require.Equal(t, []string{"overwritten", "recreated", "tagged"}, slices.Sorted(maps.Keys(r.destination.readObjects())))
}

func testDeletionFlagEndsWithLostEvents(r *replication) {
	t := r.source.t
	r.catchUp()
	progress, err := r.readProgress(t.Context())
	require.NoError(t, err)
	r.replicateLostWrite("tile", "last copy")
	r.source.expireCursor(progress.cursorName)
	r.requireRefusal("has kept 1 keys", "--compare", "--delete")
	require.Contains(t, r.destination.readObjects(), "tile")
}

func (h *harness) enableVersioning() {
	_, err := h.s3.PutBucketVersioning(h.t.Context(), &s3.PutBucketVersioningInput{Bucket: &h.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}})
	require.NoError(h.t, err)
}

// Each versioned bucket of the first cluster is once the primary and once the replica of one in the second.
func TestRestoreAndRepairOfLostVersions(t *testing.T) {
	t.Parallel()
	options := devclustertest.Options{Arguments: []string{"--partitions", "8"}}
	damaged, intact := devclustertest.Start(t, options), devclustertest.Start(t, options)
	outgoing := newReplication(newHarness(t, damaged, "outgoing"), newHarness(t, intact, "outgoing"))
	incoming := newReplication(newHarness(t, intact, "incoming"), newHarness(t, damaged, "incoming"))
	// No server has a whole copy of an object of this size.
	content := strings.Repeat("tile", 256<<10)
	for _, r := range []*replication{outgoing, incoming} {
		r.source.enableVersioning()
		r.destination.enableVersioning()
		for _, key := range []string{"overwritten", "tagged", "unchanged"} {
			r.source.putObject(key, content)
		}
		r.requireCopy(`^3 copied`)
	}
	outgoing.source.putTag("tagged", "infrared")
	expected := outgoing.source.readObjects()
	damaged.RunCommand("repair", "status", "--wait")
	// The servers are killed before they have stored the confirmation of this write, so its key usually fails HEAD and listings too.
	outgoing.source.putObject("overwritten", content+"last")
	outgoing.source.loseDisks(9)

	// An object is not lost if its write has handed off five fragments of slow servers to the five survivors. The reads show the others.
	output, err := newReplication(outgoing.destination, outgoing.source).runCopy("--only-lost")
	require.NoError(t, err, output)
	require.Regexp(t, `^[1-3] copied`, output)
	restored := outgoing.source.readObjects()
	if strings.Contains(restored["overwritten"], content+"last") {
		require.Contains(t, output, "different but not lost")
		expected["overwritten"] = restored["overwritten"]
	}
	require.True(t, maps.Equal(expected, restored), "an object that has lost only its bytes keeps its tags")
	incoming.source.putObject("overwritten", "second")
	incoming.requireCopy(`^[1-3] copied`)
	outgoing.requireCopy(`0 failed`)
	for _, r := range []*replication{outgoing, incoming} {
		require.True(t, maps.Equal(r.source.readObjects(), r.destination.readObjects()), r.source.bucket)
	}
}
