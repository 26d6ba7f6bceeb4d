package sim

import (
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
	// isOtherRegister marks an update that only observes whether the key exists.
	isOtherRegister bool
	observed        object
	notFound        bool
}

var objectModel = porcupine.Model{
	Init: func() any { return object{} },
	Step: func(state, input, _ any) (bool, any) {
		current, s := state.(object), input.(*step)
		switch {
		case s.notFound:
			return current.data == 0, state
		case s.kind == requestPut:
			return true, object{s.id, s.id}
		case s.kind == requestDelete:
			return true, object{}
		case s.kind.isRead():
			return current == s.observed, state
		case s.isOtherRegister:
			return current.data != 0, state
		}
		return current.data != 0, object{current.data, s.id}
	},
	Hash: func(state any) uint64 { return uint64(state.(object).data)<<32 | uint64(state.(object).value) },
}

// checkLinearizability checks, for every key, data with headers and data with tags.
func (c *cluster) checkLinearizability() {
	for _, k := range c.keys {
		for register := range protocol.RegisterCount {
			operations := buildOperations(k.history, register)
			if result := porcupine.CheckOperationsTimeout(objectModel, operations, searchTimeout); result != porcupine.Ok {
				c.fail(CheckLinearizability, "key %s, register %d: result=%s\n%s", k.name, register, result, formatHistory(k.history))
				return
			}
		}
	}
}

// buildOperations projects history onto one register. A change without a success reply may take
// effect at any later time. One that nothing can have observed is equivalent to one that takes
// effect last, and is omitted to keep the search short.
func buildOperations(history []*clientRequest, register protocol.Register) (operations []porcupine.Operation) {
	isObserved := map[int]bool{}
	for _, r := range history {
		if r.kind.isRead() && r.outcome == outcomeSuccess {
			isObserved[r.observedData], isObserved[r.observedValues[register]] = true, true
		}
	}
	for _, r := range history {
		s := &step{kind: r.kind, id: r.id, observed: object{r.observedData, r.observedValues[register]}, notFound: r.outcome == outcomeNotFound}
		s.isOtherRegister = r.kind.isUpdate() && r.kind.getRegister() != register
		returnTime := r.returnSequence
		if r.outcome != outcomeSuccess && r.outcome != outcomeNotFound {
			// An update observes that a PUT took effect without naming it.
			mayBeObserved := isObserved[r.id] || r.isCommitSent && !r.kind.isUpdate()
			if r.kind.isRead() || s.isOtherRegister || !r.isCommitSent || !mayBeObserved {
				continue
			}
			returnTime = math.MaxInt64
		}
		operations = append(operations, porcupine.Operation{Input: s, Call: r.callSequence, Return: returnTime})
	}
	return operations
}

func formatHistory(history []*clientRequest) string {
	var text strings.Builder
	for _, r := range history {
		fmt.Fprintf(&text, "  [%v, %v] %v: %s\n", r.started, r.ended, r, r.formatOutcome())
	}
	return text.String()
}
