package history

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

var historyCount = flag.Int("history-count", 20_000, "random histories per case of TestCheckAgreesWithPorcupine")

// objectState is the sequential specification's state. The zero value is an absent object.
type objectState struct{ dataID, tagID uint32 }

func (s objectState) applyOperation(operation *Operation) (valid bool, next objectState) {
	switch {
	case operation.Outcome == NotFound:
		return s.dataID == 0, s
	case operation.Outcome == PreconditionFailed:
		return s.dataID != 0 && !s.meetsCondition(operation), s
	case !s.meetsCondition(operation):
		return operation.Outcome != OK, s
	case operation.Kind.IsPut():
		return true, objectState{operation.TagID, operation.TagID}
	case operation.Kind == Delete, operation.Kind == DeleteIfMatch:
		return true, objectState{}
	case operation.Kind == UpdateTags && s.dataID == 0:
		return operation.Outcome != OK, s
	case operation.Kind == UpdateTags:
		return true, objectState{s.dataID, operation.TagID}
	default:
		return s == objectState{operation.DataID, operation.TagID}, s
	}
}

func (s objectState) meetsCondition(operation *Operation) bool {
	return !operation.Kind.IsConditional() || s.dataID == operation.DataID
}

var objectModel = porcupine.Model{
	Init: func() any { return objectState{} },
	Step: func(state, input, _ any) (bool, any) { return state.(objectState).applyOperation(input.(*Operation)) },
}

func convertToPorcupine(operations []Operation) []porcupine.Operation {
	var converted []porcupine.Operation
	for index := range operations {
		operation := &operations[index]
		converted = append(converted, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(getDeadline(operation))})
	}
	return converted
}

// preloadID is the version that exists before a generated history.
const preloadID = 1 << 30

var preload = newPut(preloadID, 0, 0)

// generateHistory returns a history that is linearizable after a preload, in which
// operation i takes effect at time i+spread and about spread operations overlap.
// One write in refusalPeriod is refused.
func generateHistory(random *rand.Rand, kinds []Kind, length, spread, refusalPeriod int) []Operation {
	state := objectState{preloadID, preloadID}
	operations, versionIDs := make([]Operation, length), []uint32{preloadID}
	for index := range operations {
		operation := &operations[index]
		*operation = Operation{Kind: kinds[random.IntN(len(kinds))],
			Start: time.Duration(index + spread - random.IntN(spread)), End: time.Duration(index + spread + random.IntN(spread))}
		writeID := uint32(index + 1)
		switch {
		case operation.Kind == Put:
			operation.DataID, operation.TagID, operation.ETagHash = writeID, writeID, writeID
		case operation.Kind.IsConditional():
			generateConditional(operation, state, writeID, versionIDs[max(len(versionIDs)-1-random.IntN(3)/2, 0)])
		case operation.Kind != Delete && state.dataID == 0:
			operation.Outcome = NotFound
		case operation.Kind == UpdateTags:
			operation.TagID = writeID
		case operation.Kind == Get:
			operation.DataID, operation.TagID, operation.ETagHash = state.dataID, state.tagID, state.dataID
		}
		if operation.Kind != Get && operation.Outcome == OK && random.IntN(refusalPeriod) == 0 {
			operation.Outcome, operation.End = Refused, operation.Start
			if random.IntN(2) == 0 {
				continue
			}
		}
		_, state = state.applyOperation(operation)
		if state.dataID == writeID {
			versionIDs = append(versionIDs, writeID)
		}
	}
	return operations
}

func generateConditional(operation *Operation, state objectState, writeID, baseID uint32) {
	if operation.Kind.IsPut() {
		operation.TagID, operation.ETagHash = writeID, writeID
	}
	if operation.Kind.HasBase() {
		operation.DataID = baseID
	}
	if operation.Kind.HasBase() && state.dataID == 0 {
		operation.Outcome = NotFound
	} else if !state.meetsCondition(operation) {
		operation.Outcome = PreconditionFailed
	}
}

// mutateHistory moves one operation in time, gives one read other values, or inverts one condition.
func mutateHistory(random *rand.Rand, operations []Operation) {
	pickOperation := func() *Operation { return &operations[random.IntN(len(operations))] }
	target := pickOperation()
	if dataID, tagID := pickOperation().DataID, pickOperation().TagID; target.Kind == Get && dataID != 0 && tagID != 0 {
		if random.IntN(2) == 0 {
			tagID = dataID
		}
		*target = newGet(dataID, tagID, target.Start, target.End)
		return
	}
	if target.Kind.IsConditional() && random.IntN(2) == 0 {
		if target.Outcome == OK {
			target.Outcome = PreconditionFailed
		} else {
			target.Outcome = OK
		}
		return
	}
	target.Start = pickOperation().Start
	target.End = target.Start + time.Duration(random.IntN(3))
}

// hasUnobservedUpdate reports whether no read returned some acknowledged tag update.
func hasUnobservedUpdate(operations []Operation) bool {
	return slices.ContainsFunc(operations, func(update Operation) bool {
		return update.Kind == UpdateTags && update.Outcome == OK &&
			!slices.ContainsFunc(operations, func(read Operation) bool { return read.Kind == Get && read.TagID == update.TagID })
	})
}

// isCheckIncomplete reports whether Check is documented to miss some violations in such a history.
func isCheckIncomplete(operations []Operation, kinds []Kind) bool {
	hasDeletes := slices.Contains(kinds, Delete) || slices.Contains(kinds, DeleteIfMatch)
	return hasDeletes && hasUnobservedUpdate(operations) || slices.ContainsFunc(operations, func(operation Operation) bool {
		return operation.Outcome == PreconditionFailed || operation.Kind == PutIfAbsent || operation.Kind == DeleteIfMatch
	})
}

func TestCheckAgreesWithPorcupine(t *testing.T) {
	for name, kinds := range map[string][]Kind{
		"data":             {Put, Get, Get},
		"tags":             {Put, UpdateTags, UpdateTags, Get, Get, Get},
		"deletes":          {Put, Delete, Get, Get},
		"tags and deletes": {Put, Put, Delete, UpdateTags, UpdateTags, Get, Get},
		"swaps":            {Put, PutIfMatch, PutIfMatch, UpdateTags, Get, Get},
		"conditions":       {Put, Delete, PutIfMatch, DeleteIfMatch, PutIfAbsent, PutIfAbsent, Get, Get},
		"mostly writes":    {Put, Put, Delete, UpdateTags},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var invalidCount, missedCount int
			for seed := range *historyCount {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				operations := generateHistory(random, kinds, 4+random.IntN(12), 1+random.IntN(4), 5)
				for range 1 + random.IntN(3) {
					mutateHistory(random, operations)
				}
				if !slices.Contains(kinds, Delete) || seed%2 == 0 {
					operations = append(operations, preload)
				}
				violations := &collector{result: Result{CountsByRule: map[Rule]int{}}}
				var pointers []*Operation
				for index := range operations {
					pointers = append(pointers, &operations[index])
				}
				checkLinearizability(pointers, violations)
				isAccepted, isLinearizable := violations.result.ViolationCount == 0, porcupine.CheckOperations(objectModel, convertToPorcupine(operations))
				if !isLinearizable {
					invalidCount++
				}
				if isAccepted && !isLinearizable && isCheckIncomplete(operations, kinds) {
					missedCount++
					continue
				}
				require.Equal(t, isLinearizable, isAccepted, "seed=%d operations=%v result=%v", seed, pointers, violations.result)
			}
			t.Logf("invalid_count=%d missed_count=%d", invalidCount, missedCount)
			require.Less(t, missedCount, invalidCount/10)
			require.Greater(t, invalidCount, *historyCount/50)
			require.Less(t, invalidCount, *historyCount*9/10)
		})
	}
}

var hotKeyKinds = slices.Concat(slices.Repeat([]Kind{Get}, 80), slices.Repeat([]Kind{Put}, 12), slices.Repeat([]Kind{UpdateTags}, 20), []Kind{Delete, PutIfMatch, PutIfMatch, DeleteIfMatch, PutIfAbsent})

func TestCheckFindsOneStaleReadOnHotKey(t *testing.T) {
	const length, spread = 1_000_000, 300
	operations := append(generateHistory(rand.New(rand.NewPCG(1, 0)), hotKeyKinds, length, spread, 100), preload)
	require.Empty(t, Check(buildLog(operations)).Samples)

	oldRead := operations[length/2+slices.IndexFunc(operations[length/2:], func(read Operation) bool { return read.Kind == Get && read.Outcome == OK })]
	staleRead := newGet(oldRead.DataID, oldRead.TagID, oldRead.End+2*spread, oldRead.End+3*spread)
	require.Positive(t, Check(buildLog(append(operations, staleRead))).CountsByRule[RuleDataOrder])
}

func BenchmarkCheckHotKey(b *testing.B) {
	log := buildLog(append(generateHistory(rand.New(rand.NewPCG(1, 0)), hotKeyKinds, 1_000_000, 300, 100), preload))
	for b.Loop() {
		require.Zero(b, Check(log).ViolationCount)
	}
}
