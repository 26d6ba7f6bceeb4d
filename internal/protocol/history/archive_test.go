package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

func (r *request) putObject()       { r.replaceHead(false, false) }
func (r *request) putDeleteMarker() { r.replaceHead(true, false) }
func (r *request) updateHeadTags()  { r.updateTagsOf(nil) }

func (s script) getEntry(v *version) *protocol.State {
	return new(s.states[object.FormatEntryKey(v.headKey, v.id)])
}

func (s script) deleteVersion(v *version) {
	v.mayBeDeleted = true
	s.runRequest(func(r *request) {
		require.NoError(s.t, r.history.DeleteVersion(v.id, func(*protocol.State) error { return nil }))
	})
}

// crashWrite leaves the entry of the head, as a write does that crashes before it replaces the head.
func (s script) crashWrite() {
	s.runRequest(func(r *request) { require.NoError(s.t, (&replacer{History: r.history}).prepareHead()) })
}

// A DELETE copies the head while an update and then a PUT of the same interval pass it. The copy must not appear with the older tags,
// even once the newer versions are deleted.
//
//mutation:requires a new entry is pending
//mutation:requires a pending entry is not promoted
func TestLateEntryOfADroppedVersionIsNoVersion(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 0)
		s.versioning.Interval = time.Hour
		s.runRequest((*request).putObject)
		isInterrupted := s.interruptRequest((*request).putDeleteMarker, stepIndex, func() {
			s.runRequest((*request).updateHeadTags)
			s.runRequest((*request).putObject)
		})
		for _, v := range s.versions[1:] {
			s.deleteVersion(v)
		}
		return isInterrupted
	})
}

//mutation:requires no attempt archives a head that it may drop
func TestRepeatedAttemptDropsTheHeadOfItsInterval(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 0)
		s.versioning.Interval = time.Hour
		s.runRequest((*request).putObject)
		s.now += time.Hour
		isInterrupted := s.interruptRequest((*request).putObject, stepIndex, func() { s.runRequest((*request).putObject) })
		require.NotNil(t, s.findStored(s.versions[0]))
		require.False(t, s.getEntry(s.versions[1]).IsLive(), "step_index=%d", stepIndex)
		return isInterrupted
	})
}

func TestWriteOutlastsAnUpdateBeforeEachStep(t *testing.T) {
	s := newScript(t, 1)
	keys := &simulatedKeys{simulation: s.simulation, yield: func() { s.runRequest((*request).updateHeadTags) }}
	(&request{keys, &History{Keys: keys, HeadKey: "b/a"}}).putDeleteMarker()
	require.Len(t, s.versions, 2)
	require.NotNil(t, s.findStored(s.versions[0]))
}

// writeUnversioned is a write from before versioning, which may have failed and takes effect now.
func (s script) writeUnversioned(content string) {
	s.storeVersion("b/a", protocol.State{Marker: &protocol.Marker{Seed: s.random.Uint64(), Attributes: content}})
	s.versions = []*version{{headKey: "b/a", content: content, isAcknowledged: true}}
}

// A failed write with the zero ID takes effect at each step of a writer, which may then have copied the object that it replaces.
//
//mutation:requires only an equal entry is reused
func TestZeroIDKeepsTheLastUnversionedObject(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 0)
		s.writeUnversioned("first")
		s.runRequest((*request).updateHeadTags)
		isInterrupted := s.interruptRequest((*request).putObject, stepIndex, func() { s.writeUnversioned("second") })
		require.Equal(t, isInterrupted, s.getEntry(s.versions[0]).Values[protocol.RegisterTags] == "")
		return isInterrupted
	})
}

// A writer that has read the first object is paused at each step, while another archives and replaces the second.
//
//mutation:requires a rewrite reads the head after the entry
func TestPausedWriterRestoresNoEarlierUnversionedObject(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 0)
		s.writeUnversioned("first")
		s.runRequest((*request).updateHeadTags)
		return s.interruptRequest(func(r *request) {
			r.history.Keys = staleCopyKeys{r.simulatedKeys}
			r.putObject()
		}, stepIndex, func() {
			s.writeUnversioned("second")
			s.runRequest((*request).putObject)
			require.Empty(t, s.getEntry(s.versions[0]).Values[protocol.RegisterTags])
		})
	})
}

// staleCopyKeys has read the bytes of each copy before its source was replaced.
type staleCopyKeys struct{ *simulatedKeys }

func (k staleCopyKeys) CopyObject(_ string, source *protocol.State, key string, condition *change.Condition) error {
	return k.writeCopy(source, key, condition)
}

// A writer that cannot read the entry is paused at each step of its rewrite. Another relies on the entry, which a client then updates.
//
//mutation:requires a rewrite depends on the metadata of the entry
func TestRewriteKeepsTheUpdatesOfItsEntry(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 1)
		s.crashWrite()
		return s.interruptRequest(func(r *request) {
			r.history.Keys = unverifyingKeys{staleCopyKeys{r.simulatedKeys}}
			r.putObject()
		}, stepIndex, func() {
			s.runRequest((*request).putObject)
			s.updateTags(s.versions[0])
		})
	})
}

// unverifyingKeys is too overloaded to verify bytes.
type unverifyingKeys struct{ Keys }

func (unverifyingKeys) VerifyBytes(string) error { return protocol.ErrDeadline }

// overloadedKeys also fails every copy.
type overloadedKeys struct{ unverifyingKeys }

func (overloadedKeys) CopyObject(string, *protocol.State, string, *change.Condition) error {
	return protocol.ErrDeadline
}

//mutation:requires only a lost head is discarded
func TestDiscardUnderOverloadKeepsTheHead(t *testing.T) {
	s := newScript(t, 1)
	s.runRequest(func(r *request) {
		r.history.Keys = overloadedKeys{unverifyingKeys{r.simulatedKeys}}
		_, err := r.history.DiscardHead("")
		require.ErrorIs(t, err, object.ErrNotArchived)
	})
}

func TestDiscardKeepsTheVersionOfAConcurrentWrite(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 1)
		return s.interruptRequest(func(r *request) {
			_, err := r.history.DiscardHead("")
			require.NoError(t, err)
		}, stepIndex, func() { s.runRequest((*request).putObject) })
	})
}

//mutation:requires a search for null reads the head again
func TestReadFindsTheNullVersionDuringItsReplacement(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 0)
		s.writeUnversioned("first")
		s.runRequest((*request).putObject)
		return s.interruptRequest((*request).readNullVersion, stepIndex, func() {
			s.versioning.WritesNull = true
			s.runRequest((*request).putObject)
		})
	})
}

// A key that is overwritten before each step of a read must still get its 404.
func TestSearchForADeletedNullVersionEndsUnderOverwrites(t *testing.T) {
	s := newScript(t, 0)
	s.writeUnversioned("first")
	s.runRequest((*request).putObject)
	s.deleteVersion(s.versions[0])
	keys := &simulatedKeys{simulation: s.simulation, yield: func() { s.runRequest((*request).putObject) }}
	_, _, err := (&History{Keys: keys, HeadKey: "b/a"}).FindVersion(protocol.HistoryID{})
	require.ErrorIs(t, err, protocol.ErrNotFound)
}

// A suspended write crashes before it deletes the noncurrent null version.
//
//mutation:requires a null head hides the null entries
//mutation:requires the older null versions are deleted before a null head is archived
func TestReplacedNullVersionStaysAbsentWithoutItsCleanup(t *testing.T) {
	s := newScript(t, 0)
	s.writeUnversioned("first")
	s.runRequest((*request).putObject)
	s.versioning.WritesNull = true
	s.runRequest(func(r *request) {
		r.history.Keys = unlistableKeys{r.simulatedKeys}
		r.putObject()
	})
	require.True(t, s.getEntry(s.versions[0]).IsVisible())
	s.runRequest((*request).listVersions)
	s.versioning.WritesNull = false
	s.runRequest((*request).putObject)
}

type unlistableKeys struct{ Keys }

func (unlistableKeys) List(object.ListRequest) (object.ListPage, error) {
	return object.ListPage{}, protocol.ErrDeadline
}
