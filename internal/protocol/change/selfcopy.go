package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// SelfCopy replaces the headers, and perhaps the tags, of the version that it reads. It writes no
// version, so a concurrent write or delete hides it.
type SelfCopy struct {
	Key string
	// ComputeHeaders has the meaning of UpdateOptions.ComputeValue. Its result must not have a later
	// second as its date.
	ComputeHeaders func(current *protocol.State) (string, error)
	// AdvanceDate returns the new headers with a date that no later version can precede by its Modification.
	// A date that changes the headers goes into RegisterDate, and readers apply it to the headers.
	AdvanceDate func(headers string, date time.Time) string
	// IsAmendment says that the new headers repeat those that were read. They then sort directly
	// after them, so that they undo no concurrent update.
	IsAmendment bool
	// KeepsAge leaves an amendment with the age of the object and the second of its date. Before format 4 every amendment does that.
	KeepsAge bool
	// Tags, if not nil, replaces the tags in the same commit.
	Tags *string
	// ChecksumRegister, if not empty, replaces the checksum register in the same commit.
	ChecksumRegister string
}

// Run returns the state that it committed.
func (c *SelfCopy) Run(executor Executor) (*protocol.State, error) {
	options := UpdateOptions{Register: protocol.RegisterHeaders, ComputeValue: c.ComputeHeaders, Writer: executor.GenerateNonce(), tags: c.Tags, checksumRegister: c.ChecksumRegister}
	options.restartsAge = !c.KeepsAge
	if c.IsAmendment && !mutation.IsDisabled("repeated headers directly follow those that were read") {
		options.chooseTimestamp = func(present protocol.MetadataTimestamp) (protocol.MetadataTimestamp, error) {
			return present.Amend(uint32(options.Writer) | 1), nil
		}
	}
	update, err := RunUpdate(executor, c.Key, options)
	if err != nil {
		return nil, err
	}
	if date, isReportable := update.GetReportableTime(); isReportable && !c.KeepsAge {
		return c.publishDate(executor, update.Result(), date), nil
	}
	return update.Result(), nil
}

// publishDate advances the date of committed. A failure only leaves it with its earlier date.
func (c *SelfCopy) publishDate(executor Executor, committed *protocol.State, date time.Time) *protocol.State {
	undated := committed.SplitValues()[protocol.RegisterHeaders]
	if c.AdvanceDate(undated, date) == undated {
		return committed
	}
	options := buildDateUpdate(committed.ID.Version, protocol.NewMetadataTimestamp(uint64(date.UnixNano()), 0))
	update, err := RunUpdate(executor, c.Key, options)
	if err != nil {
		return committed
	}
	return update.Result()
}

// buildDateUpdate raises RegisterDate of version to date, so that no concurrent update of the headers undoes it.
func buildDateUpdate(version protocol.Version, date protocol.MetadataTimestamp) UpdateOptions {
	return UpdateOptions{
		Register: protocol.RegisterDate,
		ComputeValue: func(current *protocol.State) (string, error) {
			if current.ID.Version != version && !mutation.IsDisabled("self-copy dates only the version that it read") {
				return "", protocol.ErrSuperseded
			}
			present := current.ID.Metadata[protocol.RegisterDate]
			date = protocol.NewMetadataTimestamp(max(date.Nanos(), present.Nanos()), present.Writer())
			return protocol.FormatDate(date), nil
		},
		chooseTimestamp: func(protocol.MetadataTimestamp) (protocol.MetadataTimestamp, error) { return date, nil },
	}
}
