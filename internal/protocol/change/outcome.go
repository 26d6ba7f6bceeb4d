package change

import (
	"encoding/binary"
	"errors"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// The outcome of a multipart upload is stored before the tags of its record, which only conditional changes update.

// outcomePrefix, a length byte and the outcome precede the tags that the record was written with.
const outcomePrefix = "\xff"

// SplitOutcome separates the value of RegisterTags into an outcome, or "", and the version's own tags.
func SplitOutcome(value string) (outcome, tags string) {
	if len(value) < 2 || value[:1] != outcomePrefix || len(value) < 2+int(value[1]) {
		return "", value
	}
	return value[2:][:value[1]], value[2:][value[1]:]
}

func encodeOutcome(value any) string {
	encoded, _ := binary.Append(nil, binary.BigEndian, value) // It fails only for types without a fixed size.
	return string(encoded)
}

func decodeOutcome[Value any](outcome string) (value Value, isValid bool) {
	length, err := binary.Decode([]byte(outcome), binary.BigEndian, &value)
	return value, err == nil && length == len(outcome)
}

var errOutcomeUnchanged = errors.New("the outcome needs no change")

// changeOutcome atomically replaces the outcome of a record by the result of replace, which has at most 255 bytes,
// and returns that. replace must return its own results unchanged. After the record's deletion the error is ErrNotFound.
func changeOutcome(executor Executor, recordKey string, replace func(outcome string) string) (result string, _ error) {
	var change *ConditionalChange
	err := executor.Execute(recordKey, func(route quorum.Route) quorum.Operation {
		change = newMetadataChange(route, executor.GetOrigin(), executor.GenerateNonce())
		change.computeTags = func(current *protocol.State) (string, error) {
			if !current.IsLive() {
				return "", protocol.ErrNotFound
			}
			outcome, tags := SplitOutcome(current.Values[protocol.RegisterTags])
			result = replace(outcome)
			if result == outcome {
				return "", errOutcomeUnchanged
			}
			return outcomePrefix + string([]byte{byte(len(result))}) + result + tags, nil
		}
		return change
	})
	if err != nil && !errors.Is(err, errOutcomeUnchanged) {
		return "", err
	}
	return result, nil
}

// decideOutcome gives a record the proposed outcome unless it has one, and returns the one that it has then.
func decideOutcome(executor Executor, recordKey, proposed string) (string, error) {
	return changeOutcome(executor, recordKey, func(outcome string) string {
		if outcome == "" || mutation.IsDisabled("upload has one outcome") {
			return proposed
		}
		return outcome
	})
}
