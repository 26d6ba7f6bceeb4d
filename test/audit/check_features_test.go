package audit

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/versionapi"
)

// Turning on versioning takes 10 s, and each event a second. The cases of those rules therefore share the record of one
// script for each kind of bucket, and each alters a copy of it.

// record is the history of a script, in which some requests have names.
type record struct {
	*History
	indexes map[string]int
}

func (r record) getRequest(name string) *Request { return &r.Requests[r.indexes[name]] }

// replayResponse gives the request name the response of the request source.
func (r record) replayResponse(name, source string) {
	replaced, replay := r.getRequest(name), *r.getRequest(source)
	replay.Start, replay.End = replaced.Start, replaced.End
	*replaced = replay
}

func (r record) answerNotFound(name string) {
	old := r.getRequest(name)
	*old = Request{Kind: old.Kind, Key: old.Key, Start: old.Start, End: old.End, RequestedID: old.RequestedID, Status: http.StatusNotFound}
}

// removeEntry removes the version of the request write from the last listing.
func (r record) removeEntry(write string) {
	listing := r.getRequest("last listing")
	listing.Entries = slices.DeleteFunc(listing.Entries, func(entry Entry) bool { return entry.VersionID == r.getRequest(write).VersionID })
}

// changeEvents passes the events of each page to change, from the end of the request first to the start of the request next.
func (r record) changeEvents(first, next string, change func([]Event) []Event) {
	for index := r.indexes[first]; index < r.indexes[next]; index++ {
		if page := &r.Requests[index]; len(page.Events) > 0 {
			page.Events = change(page.Events)
		}
	}
}

func (r record) removeEvents(first, next string) {
	r.changeEvents(first, next, func([]Event) []Event { return nil })
}

func (r record) editEvents(first, next string, edit func(*Event)) {
	r.changeEvents(first, next, func(events []Event) []Event {
		for index := range events {
			edit(&events[index])
		}
		return events
	})
}

// recordScript runs in a bucket of its own. It calls nameLast after each request that a case needs.
type recordScript func(t *testing.T, c *Client, nameLast func(name string))

func runVersionScript(_ *testing.T, c *Client, nameLast func(string)) {
	listVersions := func() { ListVersions(func() *Client { return c }, "", 2) }
	first := c.PutObject("k", 100)
	nameLast("first write")
	c.GetObject("k", GetOptions{})
	nameLast("read of the first")
	second := c.PutObject("k", 100)
	nameLast("second write")
	c.GetObject("k", GetOptions{})
	nameLast("read of the second")
	c.GetObject("k", GetOptions{VersionID: second.VersionID})
	nameLast("read of the second by ID")
	c.UpdateVersionTag("k", first.VersionID)
	nameLast("first tag")
	c.UpdateVersionTag("k", first.VersionID)
	c.GetObject("k", GetOptions{VersionID: first.VersionID})
	nameLast("read of the first by ID")
	listVersions()
	nameLast("first listing")
	c.DeleteVersion("k", second.VersionID)
	c.GetObject("k", GetOptions{})
	nameLast("read after the deletion")
	c.GetObject("k", GetOptions{VersionID: second.VersionID})
	nameLast("read of the deleted")
	c.ListObjects("", 10)
	nameLast("listing of objects")
	c.DeleteObject("k")
	nameLast("delete marker")
	c.RestoreVersion(Entry{Key: "k", ETag: first.ETag, VersionID: first.VersionID})
	c.GetTags("k")
	nameLast("tags of the restored")
	listVersions()
	nameLast("last listing")
}

func runIntervalScript(_ *testing.T, c *Client, nameLast func(string)) {
	c.PutObject("k", 100)
	c.PutObject("k", 100)
	nameLast("write before the delete")
	c.DeleteObject("k")
	c.DeleteObjectIf("k", "*")
	nameLast("412 for the marker")
	c.PutObject("k", 100)
	ListVersions(func() *Client { return c }, "", 2)
	nameLast("last listing")
}

// newFeedScript returns a script that reads the feed to its end after each of changes, which have the names "0", "1" and so on.
func newFeedScript(changes ...func(*Client)) recordScript {
	return func(t *testing.T, c *Client, nameLast func(string)) {
		consumer := NewConsumer("script")
		for index, change := range changes {
			change(c)
			nameLast(string(rune('0' + index)))
			readUntilWatermark(t, consumer, func() *Client { return c }, time.Now())
		}
		consumer.StoreCursor(c)
		consumer.Resume(c)
		consumer.ReadPage(c, 0)
		nameLast("end")
	}
}

func putObject(c *Client) { c.PutObject("k", 100) }

func deleteLatestVersion(c *Client) { c.DeleteVersion("k", c.HeadObject("k").VersionID) }

// recordCase must break rule, with a violation that contains message.
type recordCase struct {
	name    string
	rule    Rule
	message string
	tamper  func(record)
}

var recordSuites = []struct {
	bucket   string
	settings Settings
	script   recordScript
	cases    []recordCase
}{
	{"versioned", Settings{IsVersioned: true}, runVersionScript, []recordCase{
		{"lost version", RuleVersion, "is lost", func(r record) { r.answerNotFound("read of the first by ID") }},
		{"false 404", RuleVersion, "not show the current", func(r record) { r.answerNotFound("read after the deletion") }},
		{"old version is current", RuleVersion, "not show the current", func(r record) { r.replayResponse("read of the second", "read of the first") }},
		{"deleted version is current", RuleVersion, "not show the current", func(r record) { r.replayResponse("read after the deletion", "read of the second") }},
		{"deleted version is read", RuleVersion, "was deleted", func(r record) { r.replayResponse("read of the deleted", "read of the second by ID") }},
		{"other version is read", RuleVersion, "lacks the ID", func(r record) {
			r.getRequest("read of the second by ID").RequestedID = r.getRequest("first write").VersionID
		}},
		{"write has no ID", RuleVersion, "no version ID", func(r record) {
			r.getRequest("second write").VersionID = ""
		}},
		{"two writes have one ID", RuleVersion, "same version ID", func(r record) { r.getRequest("delete marker").VersionID = r.getRequest("second write").VersionID }},
		{"lost tag update", RuleVersion, "tag is outdated", func(r record) { r.getRequest("read of the first by ID").Tag = r.getRequest("first tag").Value }},
		{"lost tag updates", RuleVersion, "tag is outdated", func(r record) { r.getRequest("read after the deletion").Tag = r.getRequest("first write").Value }},
		{"tag of another version", RuleVersion, "tag is outdated", func(r record) { r.getRequest("read of the second").Tag = r.getRequest("first write").Value }},
		{"restore has an old tag", RuleVersion, "tag is outdated", func(r record) { r.getRequest("tags of the restored").Tag = r.getRequest("first tag").Value }},
		{"header of another version", RuleVersion, "this header", func(r record) { r.getRequest("read of the second").Header = r.getRequest("first write").Value }},
		{"listing omits a version", RuleVersion, "omits", func(r record) { r.removeEntry("first write") }},
		{"listing omits a delete marker", RuleVersion, "omits", func(r record) { r.removeEntry("delete marker") }},
		{"listing has a deleted version", RuleVersion, "was deleted", func(r record) { r.replayResponse("last listing", "first listing") }},
		{"listing is reversed", RuleVersion, "follows an older", func(r record) { slices.Reverse(r.getRequest("last listing").Entries[1:]) }},
		{"listing has no latest", RuleVersion, "not the latest", func(r record) { r.getRequest("last listing").Entries[0].IsLatest = false }},
		{"listing repeats a version", RuleVersion, "listed twice", func(r record) {
			listing := r.getRequest("last listing")
			listing.Entries = append(listing.Entries, listing.Entries[2])
		}},
		{"write has two versions", RuleVersion, "made two versions", func(r record) {
			listing := r.getRequest("last listing")
			listing.Entries = append(listing.Entries, listing.Entries[2])
			listing.Entries[3].VersionID = "other"
		}},
		{"deleted version is listed as current", RuleVersion, "not the current", func(r record) {
			r.getRequest("listing of objects").Entries[0].ETag = r.getRequest("second write").ETag
		}},
		{"57 requests", RuleBudget, "57", func(r record) { r.getRequest("read of the first by ID").BackendRequests = 57 }},
		{"405 for an object", RuleStatus, "unexpected status", func(r record) { r.getRequest("read of the deleted").Status = http.StatusMethodNotAllowed }},
	}},
	{"interval", Settings{IsVersioned: true, HistoryInterval: versionapi.MaxInterval}, runIntervalScript, []recordCase{
		{"DELETE drops a version", RuleVersion, "omits", func(r record) { r.removeEntry("write before the delete") }},
		{"412 for a replaced delete marker", RuleOrder, "Illegal", func(r record) {
			refusal, end := r.getRequest("412 for the marker"), r.getRequest("last listing").End
			refusal.Start, refusal.End = end, end
		}},
		{"write drops a version of an earlier interval", RuleVersion, "omits", func(r record) { r.HistoryInterval = time.Nanosecond }},
	}},
	{"feed", Settings{HasFeed: true}, newFeedScript(putObject, putObject, func(c *Client) { c.UpdateTag("k") }, func(c *Client) { c.DeleteObject("k"); c.HeadObject("k") }), []recordCase{
		{"lost creation", RuleFeed, "has only", func(r record) { r.removeEvents("0", "1") }},
		{"lost overwrite", RuleFeed, "has only", func(r record) { r.removeEvents("1", "3") }},
		{"lost tag update", RuleFeed, "has only", func(r record) { r.removeEvents("2", "3") }},
		{"lost delete", RuleFeed, "has only", func(r record) { r.removeEvents("3", "end") }},
		{"lost delete with wrong clocks", RuleFeed, "has only", func(r record) { r.removeEvents("3", "end"); r.HasClockSkew = true }},
		{"lost refused delete that a read has shown", RuleFeed, "has only", func(r record) {
			r.removeEvents("3", "end")
			r.Requests[r.indexes["3"]-1].Status = http.StatusServiceUnavailable
			r.Windows = []Window{{ProxyIndex: AllProxies, End: never}}
		}},
		{"false delete", RuleFeed, "not had the state", func(r record) {
			r.editEvents("2", "3", func(e *Event) { e.Type, e.ETag = "ObjectRemoved:Delete", "" })
		}},
		{"old version", RuleFeed, "older version", func(r record) {
			r.editEvents("2", "3", func(e *Event) { e.Type, e.ETag = "ObjectCreated:Put", r.getRequest("0").ETag })
		}},
		{"lower sequencer", RuleFeed, "sequencer", func(r record) { r.editEvents("1", "2", func(e *Event) { e.Sequencer = "0" }) }},
		{"tag event hides a version", RuleFeed, "hides", func(r record) { r.editEvents("1", "2", func(e *Event) { e.Type = "ObjectTagging:Put" }) }},
		{"removal with an ETag", RuleFeed, "does not fit", func(r record) { r.editEvents("1", "2", func(e *Event) { e.Type = "ObjectRemoved:Delete" }) }},
		{"wrong stored cursor", RuleFeed, "stored cursor", func(r record) { r.getRequest("end").Cursor = "other" }},
		{"expired cursor", RuleStatus, "unexpected status", func(r record) { r.getRequest("end").Status = http.StatusGone }},
	}},
	{"versioned-feed", Settings{IsVersioned: true, HasFeed: true}, newFeedScript(func(c *Client) { putObject(c); putObject(c) }, deleteLatestVersion), []recordCase{
		{"lost deletion of the current version", RuleFeed, "has only", func(r record) { r.removeEvents("1", "end") }},
		{"wrong version ID", RuleFeed, "no write has made", func(r record) { r.editEvents("1", "end", func(e *Event) { e.VersionID = "other" }) }},
	}},
}

// runRecordCases is the part of TestCheckDetectsEachViolation for versioned buckets and feeds.
func (c *cluster) runRecordCases(t *testing.T) {
	var suites sync.WaitGroup
	defer suites.Wait()
	for _, suite := range recordSuites {
		suites.Go(func() {
			t.Run(suite.bucket, func(t *testing.T) {
				client, indexes := c.newClient(0, suite.bucket, http.DefaultTransport, NewRecorder()), map[string]int{}
				_, err := client.S3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &client.Bucket})
				require.NoError(t, err)
				configureBucket(t, client, suite.settings)
				suite.script(t, client, func(name string) { indexes[name] = len(client.Recorder.GetHistory().Requests) - 1 })
				require.Empty(t, Check(client.Recorder.GetHistory()).Violations)
				encoded, err := json.Marshal(client.Recorder.GetHistory())
				require.NoError(t, err)
				for _, testCase := range suite.cases {
					altered := record{indexes: indexes}
					require.NoError(t, json.Unmarshal(encoded, &altered.History))
					testCase.tamper(altered)
					violations := Check(altered.History).Violations
					isExpected := func(v Violation) bool {
						return v.Rule == testCase.rule && strings.Contains(v.Message, testCase.message)
					}
					assert.True(t, slices.ContainsFunc(violations, isExpected), "case=%q expects %q, and has violations=%v", testCase.name, testCase.message, violations)
				}
			})
		})
	}
}
