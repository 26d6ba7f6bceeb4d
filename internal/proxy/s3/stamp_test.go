package s3_test

import (
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3"
)

func newStamp(content byte, tagNanos uint64) stamp.Stamp {
	s := stamp.Stamp{Origin: stamp.Origin{1}, Tags: protocol.NewMetadataTimestamp(tagNanos, 0)}
	s.Content[7] = content
	return s
}

func formatStampQuery(s stamp.Stamp) string { return stamp.WriteParameter + "=" + s.String() }

func (f *fixture) putStamped(s stamp.Stamp, body, extraQuery string) response {
	return f.sendSigned("PUT", "/tiles/a?"+formatStampQuery(s)+extraQuery, body)
}

func (f *fixture) putStampedTag(s stamp.Stamp, value string) response {
	return f.sendSigned("PUT", "/tiles/a?tagging&"+formatStampQuery(s), "<Tagging><TagSet><Tag><Key>k</Key><Value>"+value+"</Value></Tag></TagSet></Tagging>")
}

func (f *fixture) requireStampRefusal(stored stamp.Stamp, actual response) {
	f.Helper()
	f.requireError(412, "StampRefused", actual)
	require.Contains(f, actual.body, "<Message>"+stored.String()+"</Message>")
}

func (f *fixture) readStamps() response {
	return f.sendSigned("GET", "/tiles/a?"+stamp.ReadSubresource, "")
}

func TestStampedWritesCommute(t *testing.T) {
	f := newFixture(t)
	f.requireStampRefusal(stamp.Stamp{}, f.putStampedTag(newStamp(2, 5), "absent"))
	f.putObject("a", []byte("unstamped"))
	f.requireStatus(200, f.putStamped(newStamp(2, 5), "second", ""))
	f.requireStampRefusal(newStamp(2, 5), f.putStamped(newStamp(1, 9), "first", ""))
	f.requireStampRefusal(newStamp(2, 5), f.putStampedTag(newStamp(2, 4), "older"))
	f.requireStampRefusal(newStamp(2, 5), f.putStampedTag(newStamp(3, 6), "other content"))
	f.requireStatus(200, f.putStampedTag(newStamp(2, 7), "newest"))
	f.requireStampRefusal(newStamp(2, 7), f.putStampedTag(newStamp(2, 6), "delayed"))
	f.requireStampRefusal(newStamp(2, 7), f.putStamped(newStamp(2, 5), "second", ""))
	current := f.requireStatus(200, f.readStamps())
	require.Equal(t, []string{"second", "k=newest", newStamp(2, 7).String()}, []string{current.body, current.Header.Get("X-Ecstore-Tagging"), current.Header.Get(stamp.StoredHeader)})

	f.requireStampRefusal(newStamp(2, 7), f.sendSigned("DELETE", "/tiles/a?"+formatStampQuery(newStamp(1, 0)), ""))
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a?"+formatStampQuery(newStamp(2, 0)), ""))
	f.requireStampRefusal(newStamp(2, 0), f.putStamped(newStamp(2, 5), "delayed", ""))
	require.Equal(t, newStamp(2, 0).String(), f.requireStatus(404, f.readStamps()).Header.Get(stamp.StoredHeader))
	require.NotContains(t, f.requireStatus(200, f.sendSigned("GET", "/tiles", "")).body, "<Key>")
	marked, err := f.catalog.GetBucket(t.Context(), *bucket)
	require.NoError(t, err)
	require.WithinRange(t, marked.StampedMarkersUntil, time.Now().Add(5*24*time.Hour), time.Now().Add(7*24*time.Hour))

	otherSource := newStamp(1, 0)
	otherSource.Origin[0]++
	f.requireStatus(200, f.putStamped(otherSource, "other source", ""))
	f.requireContent("a", []byte("other source"))
}

func TestStampThatNoTagUpdateCouldFollowIsRefused(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(200, f.putStamped(newStamp(2, 5), "tile", ""))
	for _, nanos := range []uint64{math.MaxUint64, math.MaxInt64} {
		f.requireError(400, "InvalidArgument", f.putStampedTag(newStamp(2, nanos), "last"))
		f.requireError(400, "InvalidArgument", f.putStamped(newStamp(3, nanos), "last", ""))
	}
	f.requireStatus(200, f.putStampedTag(newStamp(2, uint64(time.Now().AddDate(10, 0, 0).UnixNano())), "wrong clock"))
}

func TestEqualStampRepairsOnlyTheStateThatItsWriterHasSeen(t *testing.T) {
	f := newFixture(t)
	replaces := "&" + stamp.ReplacesParameter + "="
	f.requireStatus(200, f.putStamped(newStamp(2, 5), "lost", ""))
	f.requireStatus(200, f.putStampedTag(newStamp(2, 7), "merged"))
	f.requireStampRefusal(newStamp(2, 7), f.putStamped(newStamp(2, 5), "repaired", replaces+newStamp(2, 5).String()))
	f.requireStampRefusal(newStamp(2, 7), f.putStamped(newStamp(1, 9), "older", replaces+newStamp(2, 7).String()))
	f.requireStatus(200, f.putStamped(newStamp(2, 7), "repaired", replaces+newStamp(2, 7).String()))
	f.requireContent("a", []byte("repaired"))
}

func TestStampIsIgnoredOnlyIfTheServersRefuseToReadTheKey(t *testing.T) {
	f := newFixture(t)
	const unreadable = "&" + stamp.ReplacesParameter + "=" + stamp.Unreadable
	f.requireStatus(200, f.putStamped(newStamp(2, 0), "second", ""))
	f.requireStampRefusal(newStamp(2, 0), f.putStamped(newStamp(1, 0), "first", unreadable))
	f.injectError("Get", object.ErrOverloaded)
	f.requireStampRefusal(newStamp(2, 0), f.putStamped(newStamp(1, 0), "first", unreadable))
	f.injectError("Get", object.ErrUnavailable)
	f.requireStatus(200, f.putStamped(newStamp(1, 0), "first", unreadable))
	f.injectError("", nil)
	f.requireContent("a", []byte("first"))
}

func TestExpectedStateReplacesTheOrderOfStamps(t *testing.T) {
	f := newFixture(t)
	formatExpectation := func() string { return "&" + stamp.ExpectedParameter + "=" + f.readStamps().Header.Get(stamp.Header) }
	absent := formatExpectation()
	f.requireStatus(200, f.putStamped(newStamp(5, 0), "first", absent))
	f.requireError(412, "PreconditionFailed", f.putStamped(newStamp(6, 0), "refused", absent))
	untagged := formatExpectation()
	f.requireStatus(200, f.putStampedTag(newStamp(5, 1), "new"))
	f.requireError(412, "PreconditionFailed", f.putStamped(newStamp(6, 0), "refused", untagged))
	f.requireError(412, "PreconditionFailed", f.putStamped(newStamp(6, 0), "refused", "&"+stamp.ExpectedParameter+"="+stamp.Unreadable))
	f.requireError(412, "PreconditionFailed", f.putStamped(newStamp(6, 0), "refused", formatExpectation()+"&"+stamp.LostParameter+"=0"))
	for _, query := range []string{"&" + stamp.ExpectedParameter + "=z", formatExpectation() + "&" + stamp.LostParameter + "=6"} {
		f.requireError(400, "InvalidArgument", f.putStamped(newStamp(6, 0), "refused", query))
	}
	f.requireContent("a", []byte("first"))
	f.requireStatus(200, f.putStamped(newStamp(1, 0), "lower stamp", formatExpectation()))
	f.requireContent("a", []byte("lower stamp"))
}

func TestExpectedStateIsCheckedAgainAfterTheBody(t *testing.T) {
	f := newFixture(t)
	absent := f.readStamps().Header.Get(stamp.Header)
	var readCount atomic.Int64
	f.injector.Store(new(func(method, _ string) error {
		if method == "Get" && readCount.Add(1) == 2 {
			return object.ErrOverloaded
		}
		return nil
	}))
	f.requireError(503, "SlowDown", f.sendSigned("PUT", "/tiles/a?"+stamp.ExpectedParameter+"="+absent, "restored"))
	require.Zero(t, f.store.CountKeys())
}

func TestWriteOfAnUnreadableKeyYieldsToOneDuringItsBody(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("client"))
	for _, expected := range []struct {
		refusedReadCount, status int
		content                  string
	}{{1, 412, "client"}, {2, 200, "restored"}} {
		var readCount atomic.Int64
		f.injector.Store(new(func(method, _ string) error {
			if method == "Get" && readCount.Add(1) <= int64(expected.refusedReadCount) {
				return object.ErrUnavailable
			}
			return nil
		}))
		f.requireStatus(expected.status, f.sendSigned("PUT", "/tiles/a?"+stamp.ExpectedParameter+"="+stamp.Unreadable, "restored", "If-None-Match: *"))
		f.requireContent("a", []byte(expected.content))
	}
}

type version4Store struct{ object.Store }

func (version4Store) GetClusterVersion() format.Version { return format.Version4 }

func TestStampedDeletionFreesFullDisksAtVersion4(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) { config.Store = version4Store{config.Store} })
	f.requireStatus(200, f.putStamped(newStamp(2, 0), "second", ""))
	f.injectError("Put", object.ErrNoSpace)
	f.requireStampRefusal(newStamp(2, 0), f.sendSigned("DELETE", "/tiles/a?"+formatStampQuery(newStamp(1, 0)), ""))
	f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a?"+formatStampQuery(newStamp(3, 0)), ""))
	require.Zero(t, f.store.CountKeys())
}

// A tombstone would let a delayed write bring the object back. Full disks accept the marker of an existing object.
func TestStampedDeletionNeverLeavesATombstone(t *testing.T) {
	f := newFixture(t)
	f.requireStatus(200, f.putStamped(newStamp(2, 0), "second", ""))
	f.injectError("Put", object.ErrNoSpace)
	f.requireError(507, "InsufficientStorage", f.sendSigned("DELETE", "/tiles/a?"+formatStampQuery(newStamp(3, 0)), ""))
	f.requireContent("a", []byte("second"))
}

func TestStampOfAReadRisesWithEachChange(t *testing.T) {
	f := newFixture(t)
	var previous stamp.Stamp
	for index, change := range []func(){
		func() {},
		func() { f.putObject("a", []byte("first")) },
		func() { f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a?tagging", "")) },
		func() { f.putObject("a", []byte("first")) },
	} {
		change()
		current, err := stamp.Parse(f.readStamps().Header.Get(stamp.Header))
		require.NoError(t, err)
		require.True(t, current != previous && (index == 0 || current.Covers(previous)), index)
		previous = current
	}
}

func TestInvalidStampsAreRefused(t *testing.T) {
	f := newFixture(t)
	valid := formatStampQuery(newStamp(1, 0))
	for _, query := range []string{stamp.WriteParameter, stamp.WriteParameter + "=xyz", valid + "&" + stamp.ReplacesParameter + "=z", valid + "&versionId=null"} {
		f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a?"+query, "tile"))
	}
	f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles/a?"+valid, "tile", "If-None-Match: *"))
	f.requireError(501, "NotImplemented", f.sendSigned("POST", "/tiles/a?uploads&"+valid, ""))
	require.Zero(t, f.store.CountKeys())
}
