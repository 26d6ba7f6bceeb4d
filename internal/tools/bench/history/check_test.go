package history

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newPut(id uint32, start, end time.Duration) Operation {
	return Operation{Kind: Put, DataID: id, TagID: id, ETagHash: id, Start: start, End: end}
}

func newConditional(kind Kind, baseID, id uint32, outcome Outcome, start, end time.Duration) Operation {
	return Operation{Kind: kind, DataID: baseID, TagID: id, ETagHash: id, Outcome: outcome, Start: start, End: end}
}

func newSwap(baseID, id uint32, outcome Outcome, start, end time.Duration) Operation {
	return newConditional(PutIfMatch, baseID, id, outcome, start, end)
}

func newCreate(id uint32, outcome Outcome, start, end time.Duration) Operation {
	return newConditional(PutIfAbsent, 0, id, outcome, start, end)
}

func newDeleteIf(baseID uint32, outcome Outcome, start, end time.Duration) Operation {
	return newConditional(DeleteIfMatch, baseID, 0, outcome, start, end)
}

func newTagUpdate(id uint32, start, end time.Duration) Operation {
	return Operation{Kind: UpdateTags, TagID: id, Start: start, End: end}
}

func newDelete(start, end time.Duration) Operation {
	return Operation{Kind: Delete, Start: start, End: end}
}

func newGet(dataID, tagID uint32, start, end time.Duration) Operation {
	return Operation{Kind: Get, DataID: dataID, TagID: tagID, ETagHash: dataID, Start: start, End: end}
}

func newNotFound(start, end time.Duration) Operation {
	return Operation{Kind: Get, Outcome: NotFound, Start: start, End: end}
}

func setOutcome(operation Operation, outcome Outcome) Operation {
	operation.Outcome = outcome
	return operation
}

func buildLog(operations []Operation) *Log {
	log := NewLog()
	for index := range operations {
		log.Append(&operations[index])
	}
	return log
}

func TestCheck(t *testing.T) {
	const late = FailedChangeWindow
	// Every history starts with version 1, written during [0, 1].
	for name, test := range map[string]struct {
		operations   []Operation
		expectedRule Rule
	}{
		"read of either version during a PUT": {[]Operation{newPut(2, 2, 9), newGet(1, 1, 3, 4), newGet(2, 2, 5, 6)}, ""},
		"refused PUT takes effect late":       {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newGet(1, 1, 4, 5), newGet(2, 2, 6, 7)}, ""},
		"refused PUT never takes effect":      {[]Operation{setOutcome(newPut(2, 2, 3), Timeout), newGet(1, 1, 4, 5)}, ""},
		"tag update lost to a concurrent PUT": {[]Operation{newPut(2, 2, 5), newTagUpdate(3, 3, 6), newGet(2, 2, 7, 8)}, ""},
		"tag update on a concurrent PUT":      {[]Operation{newPut(2, 3, 6), newTagUpdate(3, 2, 4), newGet(2, 3, 7, 8)}, ""},
		"404 explained by a refused DELETE":   {[]Operation{setOutcome(newDelete(2, 3), Refused), newGet(1, 1, 4, 5), newNotFound(6, 7)}, ""},
		"read without tags":                   {[]Operation{newTagUpdate(2, 2, 3), newGet(1, 0, 4, 5)}, ""},
		"28 backend requests":                 {[]Operation{{Kind: Head, DataID: 1, ETagHash: 1, Start: 2, End: 3, BackendRequests: 28}}, ""},

		"stale read":              {[]Operation{newPut(2, 2, 3), newGet(1, 1, 4, 5)}, RuleDataOrder},
		"stale read without tags": {[]Operation{newPut(2, 2, 3), newGet(1, 0, 4, 5)}, RuleDataOrder},
		"read goes back":          {[]Operation{newPut(2, 2, 9), newGet(2, 2, 3, 4), newGet(1, 1, 5, 6)}, RuleDataOrder},
		"read after DELETE":       {[]Operation{newDelete(2, 3), newGet(1, 1, 4, 5)}, RuleDataOrder},
		"refused PUT takes effect twice": {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newGet(2, 2, 4, 5),
			newPut(3, 6, 7), newGet(2, 2, 8, 9)}, RuleDataOrder},
		"tag update on an overwritten version": {[]Operation{newPut(2, 2, 3), newTagUpdate(3, 4, 5), newGet(1, 3, 2, 6)}, RuleDataOrder},
		"stale initial tags":                   {[]Operation{newTagUpdate(2, 2, 3), newGet(1, 1, 4, 5)}, RuleTagOrder},
		"stale tag update":                     {[]Operation{newTagUpdate(2, 2, 3), newTagUpdate(3, 4, 5), newGet(1, 2, 6, 7)}, RuleTagOrder},
		"tags go back":                         {[]Operation{newTagUpdate(2, 2, 9), newGet(1, 2, 3, 4), newGet(1, 1, 5, 6)}, RuleTagOrder},
		"tags survive an overwrite":            {[]Operation{newTagUpdate(2, 2, 3), newPut(3, 4, 5), newGet(3, 2, 6, 7)}, RuleTagOrder},
		"initial tags of another version":      {[]Operation{newPut(2, 2, 3), newGet(2, 1, 4, 5)}, RuleTagVersion},
		"one tag update on two versions":       {[]Operation{newTagUpdate(2, 2, 20), newGet(1, 2, 3, 4), newPut(3, 5, 6), newGet(3, 2, 7, 8)}, RuleTagVersion},
		"unknown version":                      {[]Operation{newGet(7, 7, 2, 3)}, RuleUnwrittenValue},
		"unknown tags":                         {[]Operation{newGet(1, 7, 2, 3)}, RuleUnwrittenValue},
		"version from the future":              {[]Operation{newGet(2, 2, 2, 3), newPut(2, 4, 5)}, RuleUnwrittenValue},
		"version of another key":               {[]Operation{{Key: 1, DataID: 1, ETagHash: 1, Start: 2, End: 3}}, RuleUnwrittenValue},
		"tag update takes effect despite 404":  {[]Operation{newDelete(2, 9), setOutcome(newTagUpdate(2, 2, 9), NotFound), newGet(1, 2, 3, 4)}, RuleUnwrittenValue},
		"wrong ETag":                           {[]Operation{{DataID: 1, ETagHash: 9, Start: 2, End: 3}}, RuleETagMismatch},
		"wrong bytes":                          {[]Operation{setOutcome(newGet(1, 1, 2, 3), WrongAnswer)}, RuleInvalidResponse},
		"29 backend requests":                  {[]Operation{{Outcome: Refused, Start: 2, End: 3, BackendRequests: 29}}, RuleRequestBudget},
		"404 without a DELETE":                 {[]Operation{newNotFound(2, 3)}, RuleFalseNotFound},
		"404 between reads of one version":     {[]Operation{newDelete(2, 20), newNotFound(3, 4), newGet(1, 1, 5, 6)}, RuleFalseNotFound},
		"404 for a tag update":                 {[]Operation{setOutcome(newTagUpdate(2, 2, 3), NotFound)}, RuleFalseNotFound},
		"404 after a DELETE that was not sent": {[]Operation{setOutcome(newDelete(2, 3), Unreachable), newNotFound(4, 5)}, RuleFalseNotFound},
		"refused DELETE takes effect twice": {[]Operation{setOutcome(newDelete(2, 3), Refused), newNotFound(4, 5),
			newPut(2, 6, 7), newNotFound(8, 9)}, RuleFalseNotFound},
		"refused PUT replaces one within the window":  {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newPut(3, late+3, late+4), newGet(2, 2, late+5, late+6)}, ""},
		"refused PUT replaces a later tag update":     {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newTagUpdate(3, late+4, late+5), newGet(2, 2, late+6, late+7)}, ""},
		"refused PUT is read during a later one":      {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newPut(3, late+4, late+9), newGet(1, 1, late+5, late+6), newGet(2, 2, late+7, late+20)}, ""},
		"refused DELETE is read during a later PUT":   {[]Operation{setOutcome(newDelete(2, 3), Refused), newPut(3, late+4, late+9), newNotFound(late+7, late+20)}, ""},
		"refused DELETE precedes an acknowledged one": {[]Operation{setOutcome(newDelete(2, 3), Refused), newDelete(late+4, late+9), newNotFound(late+4, late+5), newPut(3, late+6, late+10), newNotFound(late+11, late+12)}, ""},
		"refused PUT replaces a later one":            {[]Operation{setOutcome(newPut(2, 2, 3), Timeout), newPut(3, late+4, late+5), newGet(2, 2, late+6, late+7)}, RuleFailedChange},
		"refused PUT replaces a later DELETE":         {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newDelete(late+4, late+5), newGet(2, 2, late+6, late+7)}, RuleFailedChange},
		"refused tag update replaces a later one":     {[]Operation{setOutcome(newTagUpdate(2, 2, 3), Refused), newTagUpdate(3, late+4, late+5), newGet(1, 2, late+6, late+7)}, RuleFailedChange},
		"refused DELETE removes a later PUT":          {[]Operation{setOutcome(newDelete(2, 3), Refused), newPut(3, late+4, late+5), newGet(3, 3, late+6, late+7), newNotFound(late+8, late+9)}, RuleFalseNotFound},
		"tag update of a deleted object":              {[]Operation{newDelete(2, 3), newTagUpdate(2, 4, 5)}, RuleFalsePresence},

		"refused PUT is read during a later swap":      {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newSwap(1, 3, OK, late+4, late+9), newGet(2, 2, late+6, late+7)}, ""},
		"refused PUT replaces a later swap":            {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newSwap(1, 3, OK, late+4, late+5), newGet(2, 2, late+6, late+7)}, RuleFailedChange},
		"refused PUT replaces a later If-Match DELETE": {[]Operation{setOutcome(newPut(2, 2, 3), Refused), newDeleteIf(1, OK, late+4, late+5), newGet(2, 2, late+6, late+7)}, RuleFailedChange},
		"refused DELETE removes a later swap":          {[]Operation{setOutcome(newDelete(2, 3), Refused), newSwap(1, 3, OK, late+4, late+5), newNotFound(late+6, late+7)}, RuleFalseNotFound},

		"one of two swaps wins":             {[]Operation{newSwap(1, 2, OK, 2, 5), newSwap(1, 3, PreconditionFailed, 2, 5), newGet(2, 2, 6, 7)}, ""},
		"412 explained by a refused swap":   {[]Operation{newSwap(1, 2, Refused, 2, 3), newSwap(1, 3, PreconditionFailed, 4, 5)}, ""},
		"create after each delete":          {[]Operation{newDeleteIf(1, OK, 2, 3), newCreate(2, OK, 4, 9), newDelete(4, 9), newCreate(3, OK, 4, 9)}, ""},
		"two swaps win":                     {[]Operation{newSwap(1, 2, OK, 2, 5), newSwap(1, 3, OK, 2, 5)}, RuleCondition},
		"swap and conditional delete win":   {[]Operation{newSwap(1, 2, OK, 2, 5), newDeleteIf(1, OK, 2, 5)}, RuleCondition},
		"refused swap wins too":             {[]Operation{newSwap(1, 2, Refused, 2, 3), newSwap(1, 3, OK, 4, 5), newGet(2, 2, 6, 7)}, RuleCondition},
		"swap overwrites an earlier PUT":    {[]Operation{newPut(2, 2, 3), newSwap(1, 3, OK, 4, 5)}, RuleDataOrder},
		"swap overwrites a concurrent PUT":  {[]Operation{newSwap(1, 3, OK, 2, 6), newPut(2, 3, 4), newGet(3, 3, 7, 8)}, RuleDataOrder},
		"conditional delete removes a PUT":  {[]Operation{newDeleteIf(1, OK, 2, 6), newPut(2, 3, 4), newNotFound(7, 8)}, RuleFalseNotFound},
		"base is read after its swap":       {[]Operation{newSwap(1, 2, OK, 2, 3), newGet(1, 1, 4, 5)}, RuleCondition},
		"swap takes effect despite 412":     {[]Operation{newSwap(1, 2, PreconditionFailed, 2, 3), newGet(2, 2, 4, 5)}, RuleUnwrittenValue},
		"swap of an unknown version":        {[]Operation{newSwap(7, 2, OK, 2, 3)}, RuleCondition},
		"412 without a change":              {[]Operation{newSwap(1, 2, PreconditionFailed, 2, 3)}, RuleCondition},
		"412 before a read of the base":     {[]Operation{newPut(3, 2, 9), newDeleteIf(1, PreconditionFailed, 3, 4), newGet(1, 1, 5, 6)}, RuleCondition},
		"404 for a swap":                    {[]Operation{newSwap(1, 2, NotFound, 2, 3)}, RuleFalseNotFound},
		"create of an existing object":      {[]Operation{newCreate(2, OK, 2, 3)}, RuleCondition},
		"two creates win":                   {[]Operation{newDelete(2, 3), newCreate(2, OK, 4, 7), newCreate(3, OK, 4, 7)}, RuleCondition},
		"412 for a create of an absent key": {[]Operation{newDelete(2, 3), newCreate(2, PreconditionFailed, 4, 5)}, RuleCondition},
	} {
		t.Run(name, func(t *testing.T) {
			result := Check(buildLog(append(test.operations, newPut(1, 0, 1))))
			expected := map[Rule]int{}
			if test.expectedRule != "" {
				expected[test.expectedRule] = 1
			}
			require.Equal(t, expected, result.CountsByRule)
		})
	}
}

func TestSaveThenLoad(t *testing.T) {
	operations := []Operation{newPut(7, 1, time.Hour), {Kind: Head, Outcome: Timeout, Start: 2, End: 3, Key: 4, DataID: 50,
		TagID: 60, ETagHash: 8, LatenessMicroseconds: 9, BackendRequests: 10, Endpoint: 11}}
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, buildLog(operations).Save(path, "metadata"))

	var metadata string
	loaded, err := Load(path, &metadata)
	require.NoError(t, err)
	require.Equal(t, "metadata", metadata)
	require.Equal(t, []*Operation{&operations[0], &operations[1]}, slices.Collect(loaded.IterateFrom(0)))
	require.Greater(t, loaded.Now(), time.Hour)
	require.Equal(t, uint32(8), loaded.NewWriteID())

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))
	_, err = Load(path, &metadata)
	require.ErrorContains(t, err, "read operation 1 of 2")
}

func FuzzDecodeLog(f *testing.F) {
	var file bytes.Buffer
	require.NoError(f, buildLog([]Operation{newPut(1, 0, 1), newTagUpdate(2, 2, 3), newGet(1, 2, 4, 5), newDelete(4, 8), newNotFound(6, 7),
		newSwap(1, 3, OK, 2, 3), newDeleteIf(3, PreconditionFailed, 3, 4), newCreate(4, OK, 8, 9)}).encode(&file, nil))
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, content []byte) {
		if log, err := decodeLog(bufio.NewReader(bytes.NewReader(content)), nil); err == nil {
			require.Equal(t, log.Len(), Check(log).OperationCount)
		}
	})
}
