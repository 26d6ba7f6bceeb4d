package protocol

import (
	"time"

	"ecstore/internal/base/mutation"
)

// SelfCopy replaces the headers, and perhaps the tags, of the version that it reads. It writes no
// version, so a concurrent write or delete hides it.
type SelfCopy struct {
	Key string
	// ComputeHeaders has the meaning of UpdateOptions.ComputeValue. Its result must not have a later
	// second as its date.
	ComputeHeaders func(current *State) (string, error)
	// AdvanceDate is applied to the new headers if no later version can report an earlier Modification.
	AdvanceDate func(headers string, date time.Time) string
	// IsAmendment says that the new headers repeat those that were read. They then sort directly
	// after them, so that they undo no concurrent update, and they keep the second of their date.
	IsAmendment bool
	// Tags, if not nil, replaces the tags in the same commit.
	Tags *string
	// Annex, if not empty, replaces the annex in the same commit. Without UsesFormat3, only an existing one is replaced.
	Annex       string
	UsesFormat3 bool
}

// Run returns the state that it committed.
func (c *SelfCopy) Run(executor Executor) (*State, error) {
	options := UpdateOptions{Register: RegisterHeaders, ComputeValue: c.ComputeHeaders, Writer: executor.GenerateNonce(), tags: c.Tags}
	options.annex, options.createsAnnex = c.Annex, c.UsesFormat3
	if c.IsAmendment && !mutation.IsDisabled("repeated headers directly follow those that were read") {
		options.chooseTimestamp = func(present MetadataTimestamp) (MetadataTimestamp, error) {
			return present.amend(uint32(options.Writer) | 1), nil
		}
	}
	update, err := runUpdate(executor, c.Key, options)
	if err != nil {
		return nil, err
	}
	if date, isReportable := update.GetReportableTime(); isReportable && !c.IsAmendment {
		return c.publishDate(executor, update.Result(), date), nil
	}
	return update.Result(), nil
}

// publishDate amends the headers of committed unless they have been replaced. A failure only leaves
// them with their earlier date.
func (c *SelfCopy) publishDate(executor Executor, committed *State, date time.Time) *State {
	undated := committed.SplitValues()[RegisterHeaders]
	headers := c.AdvanceDate(undated, date)
	if headers == undated {
		return committed
	}
	amendment, err := runUpdate(executor, c.Key, UpdateOptions{
		Register: RegisterHeaders,
		ComputeValue: func(current *State) (string, error) {
			if current.ID.compareRegister(&committed.ID, RegisterHeaders) != 0 && !mutation.IsDisabled("self-copy changes only the version that it read") {
				return "", ErrSuperseded
			}
			return headers, nil
		},
		chooseTimestamp: func(present MetadataTimestamp) (MetadataTimestamp, error) { return present.amend(0), nil },
	})
	if err != nil {
		return committed
	}
	return amendment.Result()
}
