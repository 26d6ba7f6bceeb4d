package sim

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"ecstore/internal/protocol"
)

// searchTimeout bounds one linearizability search. An undecided history is a violation.
const searchTimeout = time.Minute

// object is the sequential specification of one key with one register. Both fields are the ID of
// the request that wrote them, and 0 while the key is absent.
type object struct{ data, value int }

// step is one request as the specification of one register sees it.
type step struct {
	kind requestKind
	id   int
	// isOtherRegister marks a request that only observes the version.
	isOtherRegister bool
	// observed is the zero object for an update without a success reply.
	observed object
	notFound bool
	// expected is set for a conditional change. Its value is 0 unless the condition depends on the register.
	expected *object
	// inheritsValue says that a PUT writes expected.value.
	inheritsValue bool
	// isAcknowledged is false for a change without a success reply.
	isAcknowledged bool
}

// modelState adds to the object the values that only unacknowledged updates have replaced, each between commas. A
// condition may still hold for them.
type modelState struct {
	object
	replacedValues string
}

func (m modelState) satisfies(expected *object) bool {
	return m.data == expected.data &&
		(expected.value == 0 || m.value == expected.value || strings.Contains(m.replacedValues, fmt.Sprintf(",%d,", expected.value)))
}

var objectModel = porcupine.Model{
	Init: func() any { return modelState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, s := state.(modelState), input.(*step)
		switch {
		case s.notFound:
			return current.data == 0, state
		case s.expected != nil && !current.satisfies(s.expected):
			// Unlike a PUT, a DELETE without a reply is in the history even if it may have had no effect.
			return s.kind == requestDelete && !s.isAcknowledged, state
		case s.inheritsValue:
			return true, modelState{object: object{s.id, s.expected.value}}
		case s.kind == requestPut:
			return true, modelState{object: object{s.id, s.id}}
		case s.kind == requestDelete:
			return true, modelState{}
		case s.isOtherRegister:
			return current.data == s.observed.data, state
		case s.kind.isRead():
			return current.object == s.observed, state
		}
		next := modelState{object: object{current.data, s.id}}
		if !s.isAcknowledged {
			next.replacedValues = fmt.Sprintf("%s,%d,", current.replacedValues, current.value)
		}
		return s.observed.data == 0 && current.data != 0 || current.data == s.observed.data, next
	},
	Hash: func(state any) uint64 { return uint64(state.(modelState).data)<<32 | uint64(state.(modelState).value) },
}

// checkLinearizability checks, for every key, data with each of the registers.
func (c *cluster) checkLinearizability() {
	for _, k := range c.keys {
		for register := range valueRegisterCount {
			operations := buildOperations(k.history, register)
			if result := porcupine.CheckOperationsTimeout(objectModel, operations, searchTimeout); result != porcupine.Ok {
				c.fail(CheckLinearizability, "key %s, register %d: result=%s\n%s", k.name, register, result, formatHistory(k.history))
				return
			}
		}
	}
}

// buildOperations projects history onto one register. A change without a success reply may take
// effect at any time before it is first observed, or never. One that nothing has observed is
// omitted to keep the search short, which can only make the check stricter.
func buildOperations(history []*clientRequest, register protocol.Register) (operations []porcupine.Operation) {
	observedBy := map[int]int64{}
	for _, r := range history {
		observed := []int{r.getObservedContent(), r.observedValues[register]}
		if r.condition != nil && r.isCommitSent && register == protocol.RegisterTags {
			observed = append(observed, r.condition.tags, r.condition.inheritedTags) // A later check may have seen others.
		}
		for _, id := range observed {
			if earliest, exists := observedBy[id]; !exists || r.returnSequence < earliest {
				observedBy[id] = r.returnSequence
			}
		}
	}
	for _, r := range history {
		s := &step{kind: r.kind, id: r.id, observed: object{r.getObservedContent(), r.observedValues[register]}, notFound: r.outcome == outcomeNotFound}
		s.isOtherRegister = r.kind.isUpdate() && !r.setsRegister(register)
		s.isAcknowledged = r.outcome == outcomeSuccess
		if r.outcome == outcomeMismatch {
			s.kind, s.isOtherRegister = requestHead, s.observed.value == 0
		} else if r.condition != nil {
			s.expected = (&object{data: r.condition.data})
			if register == protocol.RegisterTags {
				s.expected.value, s.inheritsValue = cmp.Or(r.condition.tags, r.condition.inheritedTags), r.condition.inheritsTags
			}
		}
		returnTime, isObserved := observedBy[r.id]
		switch {
		case r.copied != nil:
			continue
		case r.outcome == outcomeSuccess || r.outcome == outcomeNotFound || r.outcome == outcomeMismatch:
			returnTime = r.returnSequence
		case r.hasFailedForGood():
			continue
		case r.kind == requestDelete && r.mayBeObserved:
			returnTime = math.MaxInt64
		case !isObserved:
			continue
		}
		operations = append(operations, porcupine.Operation{Input: s, Call: r.callSequence, Return: returnTime})
	}
	return operations
}

// getObservedContent returns the PUT that first wrote the bytes of the version that r observed.
func (r *clientRequest) getObservedContent() int {
	data := r.observedData
	for data != 0 && r.cluster.requests[data-1].copied != nil {
		data = getRequestID(r.cluster.requests[data-1].copied.ID.Version.ID)
	}
	return data
}

func formatHistory(history []*clientRequest) string {
	var text strings.Builder
	for _, r := range history {
		fmt.Fprintf(&text, "  [%v, %v] %v: %s\n", r.started, r.ended, r, r.formatOutcome())
	}
	return text.String()
}
