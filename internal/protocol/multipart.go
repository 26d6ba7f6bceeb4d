package protocol

import (
	"errors"
	"fmt"

	"ecstore/internal/base/mutation"
)

// The requests that end a multipart upload agree on one outcome, in the tags of its record: an abort,
// or a version with its VersionPosition. Every attempt to complete the upload then commits that same version,
// which cannot undo anything that followed an earlier attempt. See journal/multipart-records.md.

// abortOutcome is the outcome of an abort. That of a completion is an encoded completionOutcome or completionClaim.
const abortOutcome = "abort"

type completionOutcome struct {
	Version              VersionID
	Timestamp, WallNanos uint64
}

// ErrOtherCompletion means that the outcome of an upload is a completion other than the requested outcome.
var ErrOtherCompletion = errors.New("another request is completing the upload")

// DecideAbort returns nil if no completion can succeed, and ErrNotFound if the record is deleted.
func DecideAbort(executor Executor, recordKey string) error {
	chosen, err := decideOutcome(executor, recordKey, abortOutcome)
	if err == nil && chosen != abortOutcome {
		return ErrOtherCompletion
	}
	return err
}

// PartJoiner runs the Writes of a Completion. It adds the marker, the values and the Origin to their options.
type PartJoiner interface {
	// LinkParts runs NewWrite with fragments that name the parts as their sources.
	LinkParts(options WriteOptions) error
	// CopyParts reads and verifies the parts, and encodes them into the fragments that LinkParts
	// produces. It calls completeOptions just before NewWrite.
	CopyParts(version VersionID, completeOptions func(WriteOptions) (WriteOptions, error)) error
}

// Completion is one attempt to publish a multipart upload.
type Completion struct {
	Executor Executor
	Joiner   PartJoiner
	Key      string
	// RecordKey is the key of the upload's record. If it is empty, the attempt agrees with no other,
	// and Version must be random. Otherwise attempts that publish the same object have the same Version.
	RecordKey string
	Version   VersionID
	// Condition may be nil. The upload stays open if the attempt fails without ErrUndecided.
	Condition *Condition

	position *VersionPosition
}

// errPublished ends a Completion that finds its version committed.
var errPublished = errors.New("the version is already published")

// errBelowFloor fails a Write whose Position a create may have passed.
var errBelowFloor = fmt.Errorf("the position is below the partition's write floor: %w", ErrSuperseded)

// Run returns nil if the version is published, and ErrSuperseded if an earlier attempt has placed it
// before the current state. In both cases the record and the parts may be deleted. It returns ErrNotFound
// if the upload was aborted or its record is deleted.
func (c *Completion) Run() error {
	if err := c.publishVersion(); !errors.Is(err, errPublished) {
		return err
	}
	return nil
}

func (c *Completion) publishVersion() error {
	if c.Condition != nil {
		return c.publishConditionally()
	}
	if _, err := c.readCurrent(); err != nil {
		return err
	}
	// Links are not verified, and the parts are deleted afterwards. Only if all slots link does that
	// keep every intact chunk. Landing before the decision leaves an upload that cannot be stored open.
	link := WriteOptions{Version: c.Version, NeedsAllSlots: !mutation.IsDisabled("parts are linked on all slots or on none"), LandOnly: true}
	err := c.Joiner.LinkParts(link)
	if err == nil {
		if link.Position, err = c.decidePosition(); err != nil {
			return err
		}
		link.LandOnly = false
		err = c.Joiner.LinkParts(link)
	}
	if errors.Is(err, ErrNotLanded) {
		err = c.Joiner.CopyParts(c.Version, func(options WriteOptions) (_ WriteOptions, err error) {
			options.Position, err = c.decidePosition()
			return options, err
		})
	}
	if c.position == nil || !errors.Is(err, ErrSuperseded) {
		return err
	}
	// The position was above the current state during this attempt, so the version takes effect
	// just before a newer one. An absent key may have had both, or neither.
	isBelowFloor := errors.Is(err, errBelowFloor)
	switch current, err := c.readCurrent(); {
	case err != nil:
		return err
	case current.Compare(Version{Timestamp: c.position.Timestamp, ID: c.Version}) > 0 && (current.Rank == 0 || !isBelowFloor):
		return nil
	case current.IsZero() || isBelowFloor:
		return ErrSuperseded
	}
	return ErrUncommitted
}

// readCurrent returns the current version of the object, or errPublished.
func (c *Completion) readCurrent() (Version, error) {
	state, err := readState(c.Executor, c.Key)
	if err == nil && c.isOwnVersion(state.ID.Version.ID) {
		err = errPublished
	}
	return state.ID.Version, err
}

// decidePosition returns the chosen VersionPosition, if that is above the current state.
func (c *Completion) decidePosition() (*VersionPosition, error) {
	if c.position != nil || c.RecordKey == "" {
		return c.position, nil
	}
	proposed, err := QueryPosition(c.Executor, c.Key)
	if err != nil {
		return nil, err
	}
	chosen, err := decideOutcome(c.Executor, c.RecordKey, encodeOutcome(completionOutcome{c.Version, proposed.Timestamp.dataNanos, proposed.WallNanos}))
	outcome, isCompletion := decodeOutcome[completionOutcome](chosen)
	if err != nil {
		return nil, err
	} else if chosen == abortOutcome {
		return nil, ErrNotFound
	} else if !isCompletion || outcome.Version != c.Version {
		return nil, ErrOtherCompletion
	}
	position := VersionPosition{DataTimestamp{outcome.Timestamp}, outcome.WallNanos}
	if position != proposed {
		if current, err := c.readCurrent(); err != nil {
			return nil, err
		} else if current.Compare(Version{Timestamp: position.Timestamp, ID: c.Version}) > 0 {
			return nil, ErrSuperseded
		}
	}
	c.position = &position
	return c.position, nil
}

// excludesLaterTombstone reports whether no tombstone above version has reached all slots. None can then
// be reclaimed before a commit of version arrives, which would revive a deleted object. Nor can a create pass version.
func (v *votes) excludesLaterTombstone(version Version, unreclaimed SlotSet) bool {
	var older SlotSet
	for slot := range v.replied.All() {
		if reported := v.first[slot].ID.Version; reported == version || reported.Compare(version) < 0 && unreclaimed.Contains(slot) {
			older.Add(slot)
		}
	}
	return older&v.voters != 0 || (older&v.witnesses).Count() > MaxStaleServers || mutation.IsDisabled("completion does not outlive a tombstone")
}
