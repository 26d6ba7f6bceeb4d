package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the search of one key. A search that times out is a violation.
const searchTimeout = 2 * time.Minute

// projection is a History as steps on each key's data and one register.
type projection struct {
	// register is KindTag or KindHeader.
	register Kind
	etags    map[Content]string
	// keys is sorted, and has every key that a request or a response names.
	keys []string
	// observers has, for an ETag or a metadata value of a key, the response that showed it first.
	observers  map[observation]*Request
	operations map[string][]porcupine.Operation
}

type observation struct{ key, value string }

// checkOrder applies RuleOrder. etags has the ETag of every written content, and uploads has the
// meaning that it has in checker.
func checkOrder(history *History, etags map[Content]string, uploads map[Content][]*Request) (violations []Violation) {
	keys, observers := indexResponses(history)
	// A change by version ID can make an older version current, which keyModel forbids. RuleVersion checks those keys.
	changedByID := map[string]bool{}
	for index := range history.Requests {
		if r := &history.Requests[index]; r.isChangeByID() {
			changedByID[r.Key] = true
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return changedByID[key] })
	for _, register := range []Kind{KindTag, KindHeader} {
		p := &projection{register, etags, keys, observers, map[string][]porcupine.Operation{}}
		for index := range history.Requests {
			p.addRequest(&history.Requests[index])
		}
		for _, requests := range uploads {
			if write := mergeCompletions(requests); write != nil {
				p.addWrite(write)
			}
		}
		for _, key := range keys {
			operations := p.operations[key]
			if result := porcupine.CheckOperationsTimeout(keyModel, addReadCounts(operations), searchTimeout); result != porcupine.Ok {
				message := fmt.Sprintf("%s: data with %s of key %q, at %v", result, register, key, findFirstIllegalRequest(operations))
				violations = append(violations, Violation{RuleOrder, message})
			}
		}
	}
	return violations
}

// addReadCounts returns a copy of operations with step.readCount. The writes of a hot versioned key wait for each other, and
// the search would otherwise try each subset of them.
func addReadCounts(operations []porcupine.Operation) []porcupine.Operation {
	readCounts, writeCounts := map[string]int{}, map[string]int{}
	for _, operation := range operations {
		switch next := operation.Input.(step); next.action {
		case actionRead:
			readCounts[next.etag]++
		case actionWrite:
			writeCounts[next.etag]++
		}
	}
	operations = slices.Clone(operations)
	for index, operation := range operations {
		if next := operation.Input.(step); next.action == actionWrite && writeCounts[next.etag] == 1 {
			next.readCount = readCounts[next.etag]
			operations[index].Input = next
		}
	}
	return operations
}

func indexResponses(history *History) ([]string, map[observation]*Request) {
	keys, observers := map[string]bool{}, map[observation]*Request{}
	for index := range history.Requests {
		r := &history.Requests[index]
		observe := func(key string, values ...string) {
			keys[key] = true
			for _, value := range values {
				if first := observers[observation{key, value}]; value != "" && (first == nil || r.End < first.End) {
					observers[observation{key, value}] = r
				}
			}
		}
		observe(r.Key, r.ETag, r.Tag, r.Header)
		if r.Kind == KindCopy {
			observe(r.SourceKey, r.ETag)
		}
		for _, entry := range r.Entries {
			observe(entry.Key, entry.ETag)
		}
	}
	return slices.Sorted(maps.Keys(keys)), observers
}

func (p *projection) addStep(key string, r *Request, end time.Duration, next step) {
	next.request = r
	p.operations[key] = append(p.operations[key], porcupine.Operation{Input: next, Call: int64(r.Start), Return: int64(max(end, r.Start))})
}

func (p *projection) addRequest(r *Request) {
	switch {
	case r.Kind == KindUploadStep, r.Content.IsMultipart && !r.hasFailedCondition():
	case r.RequestedID != "", r.Kind == KindListVersions, r.Kind == KindFeed, r.Kind == KindCursor:
	case r.Status == http.StatusNotFound, r.Status == http.StatusPreconditionFailed && r.Kind == KindDelete && r.IsDeleteMarker:
		p.addStep(cmp.Or(r.SourceKey, r.Key), r, r.End, step{action: actionReadAbsent})
	case r.Status == http.StatusPreconditionFailed:
		// A date may fail for its own version too, so it only shows that the key exists, as If-None-Match does.
		p.addStep(r.Key, r, r.End, step{action: actionReadOther, etag: r.IfMatch})
	case r.Kind == KindWrite:
		p.addWrite(r)
	case r.Kind == KindCopy:
		p.addCopy(r)
	case r.Kind == p.register, r.Kind == KindMetadata:
		p.addChange(r, step{action: actionUpdate, etag: r.ETag, value: r.Value, hasValue: true})
	case r.Kind == KindDelete && r.isRefused():
		p.addStep(r.Key, r, r.Start, step{action: actionOfferDelete})
	case r.Kind == KindDelete:
		p.addStep(r.Key, r, r.End, step{action: actionDelete})
	case r.isRefused() && r.ETag == "":
	case r.Kind == KindList:
		p.addPage(r)
	default:
		read := step{action: actionRead, etag: r.ETag, value: r.Header, hasValue: r.Kind == KindGet || r.Kind == KindHead}
		if p.register == KindTag {
			read.value, read.hasValue = r.Tag, read.hasValue || r.Kind == KindGetTags
		}
		p.addStep(r.Key, r, r.End, read)
	}
}

func (p *projection) addWrite(r *Request) {
	p.addChange(r, step{action: actionWrite, etag: p.etags[r.Content], value: r.Value})
}

// mergeCompletions makes all attempts to complete an upload one write, from the first start to the first
// success. It returns nil for an upload whose abort succeeded, and for one whose condition always failed.
func mergeCompletions(requests []*Request) *Request {
	if slices.ContainsFunc(requests, (*Request).isSuccessfulAbort) {
		return nil
	}
	attempts := slices.DeleteFunc(slices.Clone(requests), func(r *Request) bool { return r.Kind != KindWrite || r.hasFailedCondition() })
	if len(attempts) == 0 {
		return nil
	}
	slices.SortFunc(attempts, func(a, b *Request) int { return cmp.Compare(a.End, b.End) })
	write := *attempts[len(attempts)-1]
	write.Status = StatusIncomplete
	if index := slices.IndexFunc(attempts, (*Request).isSuccess); index >= 0 {
		write = *attempts[index]
	}
	for _, attempt := range attempts {
		write.Start = min(write.Start, attempt.Start)
	}
	return &write
}

// addChange ends a refused change at the first response that shows its ETag or its value. A refused
// update that none shows cannot explain any response.
func (p *projection) addChange(r *Request, change step) {
	end := r.End
	if r.isRefused() {
		end = math.MaxInt64
		for _, value := range []string{change.etag, change.value} {
			if observer := p.observers[observation{r.Key, value}]; observer != nil {
				end = min(end, observer.End)
			}
		}
	}
	if end != math.MaxInt64 {
		p.addStep(r.Key, r, end, change)
	} else if change.action == actionWrite {
		p.addStep(r.Key, r, r.Start, step{action: actionOfferWrite})
	}
}

// addCopy adds a read of the source and a write of the destination. A refused copy did not report
// its ETag, so the write takes it from the destination's responses.
func (p *projection) addCopy(r *Request) {
	etag := r.ETag
	if r.isRefused() {
		for seen := range p.observers {
			if _, isETag := strings.CutPrefix(seen.value, `"`); isETag && seen.key == r.Key {
				etag = max(etag, seen.value)
			}
		}
	} else {
		p.addStep(r.SourceKey, r, r.End, step{action: actionRead, etag: etag})
	}
	p.addChange(r, step{action: actionWrite, etag: cmp.Or(etag, anonymousETag), value: r.Value})
}

// addPage makes a page a read of every key in its range, listed or not.
func (p *projection) addPage(r *Request) {
	listed := map[string]string{}
	for _, entry := range r.Entries {
		listed[entry.Key] = entry.ETag
	}
	firstIndex, _ := slices.BinarySearch(p.keys, max(r.Key, r.StartAfter+"\x00"))
	for _, key := range p.keys[firstIndex:] {
		if !r.coversKey(key) {
			return
		}
		if etag, isListed := listed[key]; isListed {
			p.addStep(key, r, r.End, step{action: actionRead, etag: etag})
		} else {
			p.addStep(key, r, r.End, step{action: actionReadAbsent})
		}
	}
}

// coversKey reports whether key is in the range of the page r.
func (r *Request) coversKey(key string) bool {
	return key > r.StartAfter && strings.HasPrefix(key, r.Key) && (!r.IsTruncated || len(r.Entries) > 0 && key <= r.Entries[len(r.Entries)-1].Key)
}

// findFirstIllegalRequest returns the earliest request that the longest legal order omits.
func findFirstIllegalRequest(operations []porcupine.Operation) *Request {
	_, info := porcupine.CheckOperationsVerbose(keyModel, operations, searchTimeout)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	operations = slices.Clone(operations)
	for _, index := range longest {
		operations[index].Return = math.MaxInt64
	}
	return slices.MinFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) }).Input.(step).request
}
