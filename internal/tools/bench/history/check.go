package history

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

// MaxBackendRequests is the promised limit on the backend requests of one read.
// It is stated here, not imported, so that a change to the store cannot relax the check.
const MaxBackendRequests = 28

const maxSamplesPerRule = 5

// Rule names the property that a violation breaks.
type Rule string

// The rules that Check enforces.
const (
	RuleInvalidResponse Rule = "invalid_response" // wrong bytes, length, range or headers
	RuleRequestBudget   Rule = "request_budget"   // more than MaxBackendRequests
	RuleETagMismatch    Rule = "etag_mismatch"    // the ETag is not the MD5 of the version returned
	RuleUnwrittenValue  Rule = "unwritten_value"  // no write to this key had started with that ID
	RuleDataOrder       Rule = "data_order"       // the data versions have no linearization
	RuleTagOrder        Rule = "tag_order"        // the tags have no linearization
	RuleTagVersion      Rule = "tag_version"      // tags were returned with a version they do not belong to
	RuleFalseNotFound   Rule = "false_not_found"  // 404 although the object existed
	RuleFalsePresence   Rule = "false_presence"   // a tag update succeeded although the object was absent
	RuleCondition       Rule = "condition"        // a conditional change succeeded or got 412 against the state of the object
	RuleFailedChange    Rule = "failed_change"    // a failed write replaced a change that started FailedChangeWindow later
)

// Violation is one broken rule, with the operations that prove it.
type Violation struct {
	Rule       Rule     `json:"rule"`
	Key        uint32   `json:"key"`
	Message    string   `json:"message"`
	Operations []string `json:"operations"`
}

// Result summarizes a check. Samples holds the first few violations of each rule.
type Result struct {
	OperationCount int          `json:"operation_count"`
	ViolationCount int          `json:"violation_count"`
	CountsByRule   map[Rule]int `json:"counts_by_rule,omitempty"`
	Samples        []Violation  `json:"samples,omitempty"`
}

type collector struct {
	mutex  sync.Mutex
	result Result
}

func (c *collector) addViolation(rule Rule, message string, evidence ...*Operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.result.ViolationCount++
	c.result.CountsByRule[rule]++
	if c.result.CountsByRule[rule] > maxSamplesPerRule {
		return
	}
	violation := Violation{Rule: rule, Key: evidence[0].Key, Message: message}
	for index, operation := range evidence {
		if index == 0 || operation != evidence[index-1] {
			violation.Operations = append(violation.Operations, operation.String())
		}
	}
	c.result.Samples = append(c.result.Samples, violation)
}

// Check verifies every key's operations against a linearizable object that
// starts absent. It never reports a linearizable history, and it finds every
// violation with these exceptions: on a key that is absent at times, it can miss
// that an acknowledged tag update which no read observed had no object to
// apply to, or that a failed delete which overlaps a 404 came too late. It
// can also miss a wrong 412 or a wrong create that overlaps other changes. See journal/history-checker.md.
func Check(log *Log) Result {
	violations := &collector{result: Result{OperationCount: log.Len(), CountsByRule: map[Rule]int{}}}
	groups := groupByKey(log)
	var nextGroup atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextGroup.Add(1) - 1; index < int64(len(groups)); index = nextGroup.Add(1) - 1 {
				checkResponses(groups[index], violations)
				checkLinearizability(groups[index], violations)
			}
		})
	}
	workers.Wait()
	return violations.result
}

func groupByKey(log *Log) [][]*Operation {
	groupIndexes := map[uint32]int{}
	var groups [][]*Operation
	for operation := range log.IterateFrom(0) {
		index, found := groupIndexes[operation.Key]
		if !found {
			index = len(groups)
			groupIndexes[operation.Key] = index
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], operation)
	}
	return groups
}

// checkResponses applies the rules that concern one operation at a time.
func checkResponses(operations []*Operation, violations *collector) {
	for _, operation := range operations {
		if operation.Outcome == WrongAnswer {
			violations.addViolation(RuleInvalidResponse, "the response failed verification", operation)
		}
		if operation.Kind.IsRead() && operation.BackendRequests > MaxBackendRequests {
			violations.addViolation(RuleRequestBudget, formatBudgetMessage(operation), operation)
		}
	}
}

func formatBudgetMessage(read *Operation) string {
	return fmt.Sprintf("backend_request_count=%d exceeds limit=%d", read.BackendRequests, MaxBackendRequests)
}
