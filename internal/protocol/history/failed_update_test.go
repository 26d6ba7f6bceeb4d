package history

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// newClockStepScript returns a script in which each tag update has an earlier clock than the previous one.
func newClockStepScript(t *testing.T, versionCount int) script {
	s := newScript(t, versionCount)
	s.tagClockStep = time.Second
	return s
}

func (s script) updateTags(v *version) {
	s.runRequest(func(r *request) { r.updateTagsOf(&v.id) })
	require.Equal(s.t, v.tags, s.findStored(v).ID.Metadata[protocol.RegisterTags])
}

// stalledKeys has confirmed each update long before its commit, so a copy of the version may have begun since.
type stalledKeys struct{ Keys }

func (k stalledKeys) UpdateTags(key, tags string, bound protocol.MetadataTimestamp, check, _ func(*protocol.State) error) (*protocol.State, error) {
	return k.Keys.UpdateTags(key, tags, bound, check, func(*protocol.State) error { return nil })
}

// crashUpdate leaves the effect of a stalled update of v whose proxy crashes directly after its first commit.
func (s script) crashUpdate(v *version) {
	s.runRequest(func(r *request) {
		r.history.Keys = stalledKeys{r.simulatedKeys}
		_, _, err := r.history.commitTags(&v.id, r.beginUpdate())
		require.NoError(s.t, err)
		r.recordEnd()
	})
}

// guardedKeys meets a guard after the confirmation of its first update, and starts that over after interrupt.
type guardedKeys struct {
	Keys
	interrupt func()
}

func (k *guardedKeys) UpdateTags(key, tags string, bound protocol.MetadataTimestamp, check, confirm func(*protocol.State) error) (*protocol.State, error) {
	if k.interrupt != nil {
		_, err := k.Keys.UpdateTags(key, tags, bound, check, func(state *protocol.State) error { return cmp.Or[error](confirm(state), protocol.ErrGuarded) })
		if !errors.Is(err, protocol.ErrGuarded) {
			return nil, err
		}
		k.interrupt()
		k.interrupt = nil
	}
	return k.Keys.UpdateTags(key, tags, bound, check, confirm)
}

//mutation:requires an update that has changed an entry changes no other version
//mutation:requires an update that has changed an entry reports no absence
func TestUpdateThatStartsOverAfterItsEntryIsRefused(t *testing.T) {
	for _, markerRate := range []float64{0, 1} {
		s := newScript(t, 1)
		s.runRequest(func(r *request) { require.NoError(t, (&replacer{History: r.history}).prepareHead()) })
		s.markerRate = markerRate
		s.runRequest(func(r *request) {
			r.history.Keys = &guardedKeys{r.simulatedKeys, func() { s.runRequest((*request).putVersion) }}
			_, err := r.history.UpdateTags(nil, r.beginUpdate())
			require.ErrorIs(t, err, protocol.ErrGuarded)
			r.recordEnd()
		})
		require.NotEmpty(t, s.findStored(s.versions[0]).Values[protocol.RegisterTags])
		require.Empty(t, s.findStored(s.versions[1]).Values[protocol.RegisterTags])
	}
}

// The client leaves at each step of its update of the head. It then replaces the version, and updates that by its ID.
//
//mutation:requires an update checks its client before it merges its tags
func TestAbandonedUpdateOfTheHeadReplacesNoLaterOneOfTheEntry(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newClockStepScript(t, 1)
		var abandoned *request
		return s.interruptRequest(func(r *request) {
			abandoned = r
			r.updateTagsOf(nil)
		}, stepIndex, func() {
			abandoned.recordEnd()
			s.runRequest((*request).putVersion)
			s.updateTags(s.versions[0])
		})
	})
}

// Two writers archive one head. Only the second sees the tags of a failed update, and is paused at each step while the first succeeds.
//
//mutation:requires a writer merges only the tags of the current head
func TestPausedWriterMergesNoFailedUpdateOverALaterOne(t *testing.T) {
	visitSteps(func(stepIndex int) (isInterrupted bool) {
		s := newClockStepScript(t, 1)
		s.runRequest(func(first *request) {
			writer := replacer{History: first.history}
			require.NoError(t, writer.prepareHead())
			s.crashUpdate(s.versions[0])
			isInterrupted = s.interruptRequest(func(second *request) {
				require.NoError(t, ignoreChange((&replacer{History: second.history}).prepareHead()))
			}, stepIndex, func() {
				require.NoError(t, first.writeIf("b/a", protocol.State{Marker: new(protocol.Marker)}, writer.buildCondition(), nil))
				s.updateTags(s.versions[0])
			})
		})
		return isInterrupted
	})
}

// An update of the entry fails at each step of the promotion of its version.
//
//mutation:requires an update of a promoted head exceeds the tags of its entry
func TestFailedUpdateOfTheEntryReplacesNoLaterOneOfThePromotedHead(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newClockStepScript(t, 2)
		promoted := s.versions[0]
		s.crashDeletion(s.versions[1])
		isInterrupted := s.interruptRequest(func(r *request) {
			_, err := r.history.settle()
			require.NoError(t, err)
		}, stepIndex, func() { s.crashUpdate(promoted) })
		s.updateTags(promoted)
		s.runRequest((*request).putVersion)
		return isInterrupted
	})
}

//mutation:requires a tag update settles the key
func TestPromotionKeepsTheTagsOfAStalledUpdate(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 2)
		s.crashDeletion(s.versions[1])
		return s.interruptRequest(func(r *request) {
			_, err := r.history.settle()
			require.NoError(t, err)
		}, stepIndex, func() {
			s.runRequest(func(r *request) {
				r.history.Keys = stalledKeys{r.simulatedKeys}
				r.updateTagsOf(&s.versions[0].id)
			})
		})
	})
}

//mutation:requires an update of an entry follows a running promotion
func TestTagsOfAnEntryDoNotGoBackAtItsPromotion(t *testing.T) {
	visitSteps(func(stepIndex int) bool {
		s := newScript(t, 2)
		s.awaitsUpdates = true
		s.crashDeletion(s.versions[1])
		return s.interruptRequest(func(r *request) {
			_, err := r.history.settle()
			require.NoError(t, err)
		}, stepIndex, func() {
			s.runRequest(func(r *request) {
				_, _, err := r.history.commitTags(&s.versions[0].id, r.beginUpdate())
				require.NoError(t, err)
			})
		})
	})
}
