package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

// tamperingTransport stands for a defective store: it changes the next exchange with a correct one.
type tamperingTransport struct {
	// tamper is used once. It may call send, which forwards the request.
	tamper func(send func() *savedResponse) *savedResponse
	last   *savedResponse
	t      *testing.T
}

type savedResponse struct {
	status    int
	header    http.Header
	body      []byte
	bodyError error
}

func (p *tamperingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	send := func() *savedResponse {
		response, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(p.t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(p.t, err)
		return &savedResponse{response.StatusCode, response.Header, body, nil}
	}
	if p.tamper == nil {
		p.last = send()
	} else {
		p.last, p.tamper = p.tamper(send), nil
	}
	var body io.Reader = bytes.NewReader(p.last.body)
	if p.last.bodyError != nil {
		body = io.MultiReader(body, iotest.ErrReader(p.last.bodyError))
	}
	var length int64
	fmt.Sscan(p.last.header.Get("Content-Length"), &length)
	return &http.Response{StatusCode: p.last.status, Header: p.last.header, Body: io.NopCloser(body), ContentLength: length, Request: request}, nil
}

// script is a bucket in which key "k" has been written and read.
type script struct {
	*Client
	*tamperingTransport
}

func (s script) changeNext(change func(*savedResponse)) {
	s.tamper = func(send func() *savedResponse) *savedResponse {
		response := send()
		change(response)
		return response
	}
}

// answerNext answers the next request without sending it.
func (s script) answerNext(response *savedResponse) {
	s.tamper = func(func() *savedResponse) *savedResponse { return response }
}

func newStatus(status int) *savedResponse {
	return &savedResponse{status: status, header: http.Header{}}
}

func (s script) getKey() *Request { return s.GetObject("k", GetOptions{}) }

// replayGet and replayListing return a response from before change.
func (s script) replayGet(change func()) {
	old := s.last
	change()
	s.answerNext(old)
	s.getKey()
}

func (s script) replayListing(change func()) {
	s.ListObjects("", 10)
	old := s.last
	change()
	s.answerNext(old)
	s.ListObjects("", 10)
}

func (s script) changeGet(change func(*savedResponse)) {
	s.changeNext(change)
	s.getKey()
}

// refuseAfterEffect turns the response of change into a permitted 503.
func (s script) refuseAfterEffect(change func()) {
	s.changeNext(func(r *savedResponse) { *r = *newStatus(503) })
	s.Recorder.PermitRefusals("test", AllProxies, change)
}

// refuseLongAgo is refuseAfterEffect, after which the recorder's clock skips failedChangeWindow.
func (s script) refuseLongAgo(change func()) {
	s.refuseAfterEffect(change)
	s.skipFailedChangeWindow()
}

func (s script) skipFailedChangeWindow() {
	s.Recorder.started = s.Recorder.started.Add(-failedChangeWindow)
}

// replayRefused first shows the effect of a refused change after a successful one.
func (s script) replayRefused(change func()) {
	s.refuseLongAgo(change)
	unrecorded := *s.Client
	unrecorded.Recorder = NewRecorder()
	unrecorded.GetObject("k", GetOptions{})
	s.replayGet(change)
}

func (s script) uploadParts() *Upload {
	return UploadParts(func() *Client { return s.Client }, "k", 100)
}

func (s script) putKey()    { s.PutObject("k", 100) }
func (s script) deleteKey() { s.DeleteObject("k") }

func (s script) putKeyIf(condition Condition) { s.PutObjectIf("k", 100, condition) }

// ignoreCondition sends change without its If-Match and If-None-Match, which the record keeps.
func (s script) ignoreCondition(change func(*Client)) {
	defective := *s.Client
	defective.S3 = s3.New(s.S3.Options(), s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Build.Add(middleware.BuildMiddlewareFunc("ignoreCondition",
			func(ctx context.Context, input middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
				header := input.Request.(*smithyhttp.Request).Header
				header.Del("If-Match")
				header.Del("If-None-Match")
				return next.HandleBuild(ctx, input)
			}), middleware.After)
	}))
	change(&defective)
}

// getStaleCondition overwrites the version that its result names.
func (s script) getStaleCondition() Condition {
	defer s.putKey()
	return s.getKey().getCondition()
}

// refuseWithoutEffect answers change with a permitted 503.
func (s script) refuseWithoutEffect(change func()) {
	s.answerNext(newStatus(503))
	s.Recorder.PermitRefusals("test", AllProxies, change)
}

func TestCheckDetectsEachViolation(t *testing.T) {
	cases := []struct {
		name string
		// expected is empty for a legal history.
		expected Rule
		run      func(script)
	}{
		{"old version", RuleOrder, func(s script) { s.replayGet(s.putKey) }},
		{"old version after multipart", RuleOrder, func(s script) {
			s.replayGet(func() { UploadMultipart(func() *Client { return s.Client }, "k", 100) })
		}},
		{"old tag", RuleOrder, func(s script) { s.replayGet(func() { s.UpdateTag("k") }) }},
		{"old header", RuleOrder, func(s script) { s.replayGet(func() { s.UpdateHeader("k") }) }},
		{"deleted version", RuleOrder, func(s script) { s.replayGet(s.deleteKey) }},
		{"version deleted in bulk", RuleOrder, func(s script) { s.replayGet(func() { s.DeleteObjects("j", "k") }) }},
		{"tag of the previous version", RuleOrder, func(s script) {
			old := s.last.header["X-Ecstore-Tagging"]
			s.putKey()
			s.changeGet(func(r *savedResponse) { r.header["X-Ecstore-Tagging"] = old })
		}},
		{"lost tag update", RuleOrder, func(s script) { s.answerNext(newStatus(200)); s.UpdateTag("k"); s.GetTags("k") }},
		{"false 404", RuleOrder, func(s script) { s.answerNext(newStatus(404)); s.getKey() }},
		{"false 412", RuleOrder, func(s script) {
			etag := s.getKey().ETag
			s.answerNext(newStatus(412))
			s.GetObject("k", GetOptions{IfMatch: etag})
		}},
		{"old 304", RuleOrder, func(s script) {
			options := GetOptions{IfNoneMatch: s.getKey().ETag}
			s.GetObject("k", options)
			old := s.last
			s.putKey()
			s.answerNext(old)
			s.GetObject("k", options)
		}},
		{"304 for the date of an old version", RuleDate, func(s script) {
			options := GetOptions{IfModifiedSince: s.getKey().GetValidator()}
			s.putKey()
			s.changeNext(func(r *savedResponse) { r.status = http.StatusNotModified })
			s.GetObject("k", options)
		}},
		{"200 for the date of an old version", RuleDate, func(s script) {
			options := GetOptions{IfUnmodifiedSince: s.getKey().GetValidator()}
			s.putKey()
			s.getKey()
			s.answerNext(s.last)
			s.GetObject("k", options)
		}},
		{"copy of an old version", RuleOrder, func(s script) {
			s.CopyObject("k", "first")
			old := s.last
			s.putKey()
			s.answerNext(old)
			s.CopyObject("k", "second")
		}},
		{"read goes back from a refused write", RuleOrder, func(s script) { s.replayGet(func() { s.refuseAfterEffect(s.putKey); s.getKey() }) }},
		{"refused delete takes effect twice", RuleOrder, func(s script) {
			s.refuseAfterEffect(s.deleteKey)
			s.getKey()
			s.putKey()
			s.answerNext(newStatus(404))
			s.getKey()
		}},
		{"refused delete removes a later write", RuleOrder, func(s script) {
			s.refuseLongAgo(s.deleteKey)
			s.putKey()
			s.answerNext(newStatus(404))
			s.getKey()
		}},
		{"refused delete removes a later conditional write", RuleOrder, func(s script) {
			current := s.getKey().getCondition()
			s.refuseWithoutEffect(s.deleteKey)
			s.skipFailedChangeWindow()
			s.putKeyIf(current)
			s.answerNext(newStatus(404))
			s.getKey()
		}},
		{"refused write replaces a later one", RuleOrder, func(s script) { s.replayRefused(s.putKey) }},
		{"refused tag update replaces a later one", RuleOrder, func(s script) { s.replayRefused(func() { s.UpdateTag("k") }) }},
		{"old version after a self-copy", RuleOrder, func(s script) { s.replayGet(func() { s.putKey(); s.UpdateChecksum("k") }) }},
		{"old tag after a self-copy", RuleOrder, func(s script) { s.replayGet(func() { s.UpdateMetadata("k", "") }) }},
		{"upload is published twice", RuleOrder, func(s script) {
			upload := s.uploadParts()
			s.refuseAfterEffect(func() { s.CompleteUpload(upload) })
			s.getKey()
			s.replayGet(func() { s.putKey(); s.CompleteUpload(upload) })
		}},
		{"upload is lost", RuleStatus, func(s script) {
			upload := s.uploadParts()
			for range 2 {
				s.answerNext(newStatus(404))
				s.CompleteUpload(upload)
			}
		}},
		{"completed upload is aborted", RuleStatus, func(s script) {
			upload := s.uploadParts()
			s.CompleteUpload(upload)
			s.answerNext(newStatus(204))
			s.AbortUpload(upload)
		}},
		{"PUT ignores If-Match", RuleOrder, func(s script) {
			stale := s.getStaleCondition()
			s.ignoreCondition(func(c *Client) { c.PutObjectIf("k", 100, stale) })
		}},
		{"PUT ignores If-None-Match", RuleOrder, func(s script) {
			s.ignoreCondition(func(c *Client) { c.PutObjectIf("k", 100, Condition{IfNoneMatch: "*"}) })
		}},
		{"delete ignores If-Match", RuleOrder, func(s script) {
			stale := s.getStaleCondition()
			s.ignoreCondition(func(c *Client) { c.DeleteObjectIf("k", stale.IfMatch) })
		}},
		{"completion ignores If-Match", RuleOrder, func(s script) {
			upload := s.uploadParts()
			upload.SetCondition(s.getStaleCondition())
			s.ignoreCondition(func(c *Client) { c.CompleteUpload(upload) })
		}},
		{"refused PUT ignores If-Match", RuleOrder, func(s script) {
			stale := s.getStaleCondition()
			s.refuseAfterEffect(func() { s.ignoreCondition(func(c *Client) { c.PutObjectIf("k", 100, stale) }) })
			s.getKey()
		}},
		{"refused delete outlasts its version", RuleOrder, func(s script) {
			current := s.getKey().getCondition()
			s.refuseWithoutEffect(func() { s.DeleteObjectIf("k", current.IfMatch) })
			s.putKeyIf(current)
			s.answerNext(newStatus(404))
			s.getKey()
		}},
		{"PUT takes effect despite 412", RuleOrder, func(s script) {
			current := s.getKey().getCondition()
			s.changeNext(func(r *savedResponse) { *r = *newStatus(412) })
			s.putKeyIf(current)
			s.getKey()
		}},
		{"false 412 of a completion", RuleOrder, func(s script) {
			upload := s.uploadParts()
			upload.SetCondition(s.getKey().getCondition())
			s.answerNext(newStatus(412))
			s.CompleteUpload(upload)
		}},
		{"false 412 of a create", RuleOrder, func(s script) {
			s.deleteKey()
			s.answerNext(newStatus(412))
			s.putKeyIf(Condition{IfNoneMatch: "*"})
		}},
		{"404 of a create", RuleStatus, func(s script) {
			s.deleteKey()
			s.answerNext(newStatus(404))
			s.putKeyIf(Condition{IfNoneMatch: "*"})
		}},
		{"listing omits a write", RuleOrder, func(s script) { s.replayListing(func() { s.PutObject("z", 100) }) }},
		{"listing omits an overwrite", RuleOrder, func(s script) { s.replayListing(s.putKey) }},
		{"listing omits a delete", RuleOrder, func(s script) { s.replayListing(s.deleteKey) }},
		{"listing repeats a key", RuleListing, func(s script) {
			s.changeNext(func(r *savedResponse) {
				r.body = regexp.MustCompile("<Contents>.*</Contents>").ReplaceAll(r.body, []byte("$0$0"))
			})
			s.ListObjects("", 10)
		}},
		{"flipped bit", RuleContent, func(s script) { s.changeGet(func(r *savedResponse) { r.body[99] ^= 1 }) }},
		{"mix of two versions", RuleContent, func(s script) {
			old := s.last.body
			s.putKey()
			s.changeGet(func(r *savedResponse) { copy(r.body[90:], old[90:]) })
		}},
		{"short body without an error", RuleContent, func(s script) { s.changeGet(func(r *savedResponse) { r.body = r.body[:50] }) }},
		{"wrong bytes before an abort", RuleContent, func(s script) {
			s.Recorder.PermitRefusals("test", AllProxies, func() {
				s.changeGet(func(r *savedResponse) { r.body, r.bodyError = r.body[1:50], errors.New("reset") })
			})
		}},
		{"shifted range", RuleContent, func(s script) {
			whole := s.last.body
			s.changeNext(func(r *savedResponse) { r.body = whole[11:21] })
			s.GetObject("k", GetOptions{Range: Range{10, 10}})
		}},
		{"29 requests", RuleBudget, func(s script) {
			s.changeGet(func(r *savedResponse) { r.header.Set("X-Ecstore-Backend-Requests", "29") })
		}},
		{"503 without a fault", RuleAvailability, func(s script) { s.answerNext(newStatus(503)); s.getKey() }},
		{"503 during a fault of another proxy", RuleAvailability, func(s script) {
			s.Recorder.PermitRefusals("test", 2, func() { s.answerNext(newStatus(503)); s.getKey() })
		}},
		{"early 503 of a read during a tolerated fault", RuleAvailability, func(s script) {
			s.answerNext(newStatus(503))
			s.Recorder.RecordToleratedFault("test", func() { s.getKey() })
		}},
		{"503 of a small write during a tolerated fault", RuleAvailability, func(s script) {
			s.answerNext(newStatus(503))
			s.Recorder.RecordToleratedFault("test", s.putKey)
		}},
		{"early 503 of a tag update during a tolerated fault", RuleAvailability, func(s script) {
			s.answerNext(newStatus(503))
			s.Recorder.RecordToleratedFault("test", func() { s.UpdateTag("k") })
		}},
		{"early 503 of a conditional write during a tolerated fault", RuleAvailability, func(s script) {
			current := s.getKey().getCondition()
			s.answerNext(newStatus(503))
			s.Recorder.RecordToleratedFault("test", func() { s.putKeyIf(current) })
		}},
		{"500 during a fault", RuleStatus, func(s script) {
			s.Recorder.PermitRefusals("test", AllProxies, func() { s.answerNext(newStatus(500)); s.getKey() })
		}},
		{"refused write takes effect", "", func(s script) { s.refuseAfterEffect(s.putKey); s.getKey() }},
		{"refused copy takes effect", "", func(s script) { s.refuseAfterEffect(func() { s.CopyObject("k", "z") }); s.HeadObject("z") }},
		{"refused write shows only in an update", "", func(s script) { s.deleteKey(); s.refuseAfterEffect(s.putKey); s.UpdateTag("k") }},
		{"refused delete has no effect", "", func(s script) { s.refuseWithoutEffect(s.deleteKey); s.getKey() }},
		{"refused conditional PUT shows only in a 412", "", func(s script) {
			current := s.getKey().getCondition()
			s.refuseAfterEffect(func() { s.putKeyIf(current) })
			s.putKeyIf(current)
		}},
		{"refused conditional delete shows only in a create", "", func(s script) {
			etag := s.getKey().ETag
			s.refuseAfterEffect(func() { s.DeleteObjectIf("k", etag) })
			s.putKeyIf(Condition{IfNoneMatch: "*"})
		}},
	}
	c := startCluster(t, 14)
	for index, testCase := range cases {
		t.Run(strings.ReplaceAll(testCase.name, " ", "_"), func(t *testing.T) {
			transport := &tamperingTransport{t: t}
			s := script{c.newClient(0, fmt.Sprint("case-", index), transport, NewRecorder()), transport}
			_, err := s.S3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &s.Bucket})
			require.NoError(t, err)
			s.putKey()
			s.getKey()
			require.Empty(t, Check(s.Recorder.GetHistory()).Violations)
			testCase.run(s)
			violations := Check(s.Recorder.GetHistory()).Violations
			require.Equal(t, testCase.expected != "", len(violations) > 0, "%v", violations)
			for _, violation := range violations {
				require.Equal(t, testCase.expected, violation.Rule, violation.Message)
			}
		})
	}
	c.runRecordCases(t)
}

func TestCheckOrdersConcurrentRequests(t *testing.T) {
	first, second := Content{Seed: 1, Size: 8}, Content{Seed: 2, Size: 8}
	newRequest := func(kind Kind, content Content, start, end time.Duration) Request {
		return Request{Kind: kind, Key: "k", Start: start, End: end, Status: 200, Content: content, ETag: content.computeETag(), Size: 8}
	}
	checkReads := func(earlier, later Content) []Violation {
		return Check(&History{Requests: []Request{
			newRequest(KindWrite, first, 0, 1), newRequest(KindWrite, second, 2, 9),
			newRequest(KindHead, earlier, 3, 4), newRequest(KindHead, later, 5, 6),
		}}).Violations
	}
	require.Empty(t, checkReads(first, first))
	require.Empty(t, checkReads(first, second))
	require.NotEmpty(t, checkReads(second, first))
}

func TestCheckCountsIncrements(t *testing.T) {
	// Each increment is a count and a status. The history ends with a read of readCount.
	listViolations := func(readCount int, increments ...[2]int) []Violation {
		history := &History{}
		for index, increment := range increments {
			history.Requests = append(history.Requests, Request{
				Kind: KindWrite, Key: counterPrefix, End: 1, Content: Content{Seed: uint64(index), Size: 8}, Value: fmt.Sprint(increment[0], "-", index), Status: increment[1],
			})
		}
		history.Requests = append(history.Requests, Request{Kind: KindGet, Key: counterPrefix, Start: 2, End: 3, Status: 200, Header: fmt.Sprint(readCount, "-")})
		return slices.DeleteFunc(Check(history).Violations, func(violation Violation) bool { return violation.Rule != RuleCounter })
	}
	for readCount, expectedCount := range []int{1, 0, 0, 1} {
		require.Len(t, listViolations(readCount, [2]int{1, 200}, [2]int{2, 503}, [2]int{2, 412}), expectedCount, "read_count=%d", readCount)
	}
	require.Len(t, listViolations(2, [2]int{1, 200}, [2]int{1, 200}), 1)
}

func TestCheckPermitsAnUndecidedChangeOnlyInARace(t *testing.T) {
	newDelete := func(ifMatch string, status int) Request {
		return Request{Kind: KindDelete, Key: "k", End: 1, IfMatch: ifMatch, Status: status}
	}
	refused := newDelete("a", 503)
	refused.Error = undecidedMessage
	isPermitted := func(others ...Request) bool {
		return len(Check(&History{Requests: append(others, refused)}).Refusals[reasonUndecided]) > 0
	}
	rival, unconditional := newDelete("a", 200), newDelete("", 200)
	require.False(t, isPermitted())
	require.False(t, isPermitted(unconditional))
	require.False(t, isPermitted(slices.Repeat([]Request{rival}, maxDecisionCount)...))
	require.True(t, isPermitted(slices.Repeat([]Request{rival}, maxDecisionCount+1)...))
	require.False(t, isPermitted(rival, unconditional))
	refused.Error = "too few servers are available"
	require.False(t, isPermitted(rival, unconditional))
}

func TestCheckPermitsALackOfProbesOnlyAfterFourOverwrites(t *testing.T) {
	isPermitted := func(isVersioned bool, overwriteCount int, message string) bool {
		requests := slices.Repeat([]Request{{Kind: KindDelete, Key: "k", End: 1, Status: 200}}, overwriteCount+1)
		requests[0].Status, requests[0].Error = 503, message
		return len(Check(&History{Settings: Settings{IsVersioned: isVersioned}, Requests: requests}).Refusals[reasonNoProbeLeft]) > 0
	}
	require.True(t, isPermitted(true, maxProbeCount, noProbeMessage))
	require.False(t, isPermitted(true, maxProbeCount-1, noProbeMessage))
	require.False(t, isPermitted(false, maxProbeCount, noProbeMessage))
	require.False(t, isPermitted(true, maxProbeCount, "too few servers are available"))
}

func TestCheckPermitsAMissingVersionIDOnlyAfterAnOverwriteOfAnEarlierAttempt(t *testing.T) {
	content := Content{Seed: 1, Size: 1, IsMultipart: true}
	attempt := Request{Kind: KindWrite, Key: "k", Content: content, Start: 3, End: 4, Status: 503}
	overwrite := Request{Kind: KindWrite, Key: "k", Content: Content{Seed: 2, Size: 1}, Start: 5, End: 6, Status: 200, VersionID: "1"}
	isPermitted := func(interval time.Duration, requests ...Request) bool {
		requests = append(requests, Request{Kind: KindWrite, Key: "k", Content: content, Start: 7, End: 8, Status: 200})
		result := Check(&History{Settings: Settings{IsVersioned: true, HistoryInterval: interval}, Requests: requests})
		return !slices.ContainsFunc(result.Violations, func(v Violation) bool { return strings.Contains(v.Message, "no version ID") })
	}
	require.True(t, isPermitted(time.Hour, attempt, overwrite))
	require.False(t, isPermitted(0, attempt, overwrite))
	require.False(t, isPermitted(time.Hour, attempt))
	require.False(t, isPermitted(time.Hour, overwrite))
	overwrite.Start, overwrite.End = 1, 2
	require.False(t, isPermitted(time.Hour, attempt, overwrite))
}

func TestCheckPermitsAGuardedTagUpdateOnlyDuringARestore(t *testing.T) {
	isPermitted := func(message string, other Request) bool {
		other.Status = 503
		requests := []Request{other, {Kind: KindTag, Key: "k", Start: 2, End: 4, Status: 503, Error: message}}
		return len(Check(&History{Settings: Settings{IsVersioned: true}, Requests: requests}).Refusals[reasonRestoreRace]) > 0
	}
	require.True(t, isPermitted(guardedMessage, Request{Kind: KindRestore, Key: "k", Start: 1, End: 3}))
	require.False(t, isPermitted("too few servers are available", Request{Kind: KindRestore, Key: "k", Start: 1, End: 3}))
	require.False(t, isPermitted(guardedMessage, Request{Kind: KindRestore, Key: "k", End: 1}))
	require.False(t, isPermitted(guardedMessage, Request{Kind: KindRestore, Key: "k", Start: 5, End: 6}))
	require.False(t, isPermitted(guardedMessage, Request{Kind: KindRestore, Key: "other", Start: 1, End: 3}))
	require.False(t, isPermitted(guardedMessage, Request{Kind: KindDelete, Key: "k", Start: 1, End: 3}))
}
