package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"ecstore/internal/tools/bench/client"
	"ecstore/internal/tools/bench/eventloop"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/bench/workload"
)

const (
	// A scan keeps up to maxScanConcurrency requests and about scanBytesInFlight in flight.
	maxScanConcurrency  = 1024
	baseScanConcurrency = 128
	minScanConcurrency  = 4
	scanBytesInFlight   = 64 << 20
	// A key is retried with a doubling delay for at most twice the request timeout.
	firstRetryDelay = 10 * time.Millisecond
)

// preload creates the bucket and writes every key once.
func (r *runner) preload(ctx context.Context) (*report.Scan, error) {
	var err error
	r.runSessions(1, func(_ *eventloop.Task, session *client.Session) { err = session.CreateBucket() })
	if err != nil {
		return nil, err
	}
	scan, err := r.scanKeys(ctx, "preload", history.Put)
	if err != nil {
		return nil, fmt.Errorf("preload: %w", err)
	}
	return scan, nil
}

// readAllKeys adds a whole read of every key to the history, which exposes a
// lost write that the load did not read.
func (r *runner) readAllKeys(ctx context.Context) *report.Scan {
	scan, _ := r.scanKeys(ctx, "final read", history.Get) // a failure leaves UnansweredKeyCount positive
	return scan
}

// scanKeys performs one operation on every key. It stops at the first key that
// gets no answer despite retries, and returns that key's error.
func (r *runner) scanKeys(ctx context.Context, name string, kind history.Kind) (*report.Scan, error) {
	dataset := &r.config.Workload.Dataset
	// The generators of a group take the keys in turn.
	firstKey, stride := int64(r.config.Group.Index), int64(max(r.config.Group.Count, 1))
	keyCount, start, firstIndex := (int64(dataset.CountKeys())-firstKey+stride-1)/stride, r.log.Now(), r.log.Len()
	var nextIndex, answeredCount atomic.Int64
	defer r.showProgress(fmt.Sprintf("%s, %d keys", name, keyCount),
		func() float64 { return float64(answeredCount.Load()) / float64(keyCount) })()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A cluster that is meant for a high rate can take the requests of a tenth of a second at once.
	limit := min(max(int64(r.config.Rate/10), int64(r.config.ClientCount), baseScanConcurrency), maxScanConcurrency)
	concurrency := int(min(max(scanBytesInFlight/dataset.Sizes.Median, minScanConcurrency), limit))
	r.runSessions(concurrency, func(task *eventloop.Task, session *client.Session) {
		for index := nextIndex.Add(1) - 1; index < keyCount && ctx.Err() == nil; index = nextIndex.Add(1) - 1 {
			key := firstKey + index*stride
			if err := r.executeWithRetries(ctx, task, session, workload.Request{Kind: kind, Key: uint32(key)}); err != nil {
				cancel(fmt.Errorf("%s %s: %w", kind, dataset.AppendKeyName(nil, uint32(key)), err))
				return
			}
			answeredCount.Add(1)
		}
	})
	return &report.Scan{KeyCount: keyCount, UnansweredKeyCount: keyCount - answeredCount.Load(),
		RequestCount: r.log.Len() - firstIndex, Seconds: (r.log.Now() - start).Seconds()}, context.Cause(ctx)
}

// executeWithRetries sends each attempt as a new operation, with a new write ID.
func (r *runner) executeWithRetries(ctx context.Context, task *eventloop.Task, session *client.Session, request workload.Request) error {
	deadline := r.log.Now() + 2*r.config.Timeout
	for attempt := uint64(0); ; attempt++ {
		outcome, err := r.execute(session, request, uint64(request.Key)+attempt, 0)
		if outcome.IsAnswer() || (outcome == history.WrongAnswer && request.Kind.IsRead()) {
			return nil
		}
		delay := firstRetryDelay << attempt
		if outcome == history.WrongAnswer || client.IsRequestRejected(err) || r.log.Now()+delay > deadline || ctx.Err() != nil {
			return err
		}
		task.Sleep(delay)
	}
}
