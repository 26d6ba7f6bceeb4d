package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// GCPercent suits a process that runs seeds, which leave nothing but garbage behind.
const GCPercent = 1000

// Counters says how often each fault, rare branch and reason for a refusal occurred.
type Counters map[string]int

func (c Counters) add(name string) { c[name]++ }

func (c Counters) addIf(condition bool, name string) {
	if condition {
		c[name]++
	}
}

// Failure is a seed with its violation.
type Failure struct {
	Seed uint64
	*Violation
}

// FormatReplayCommand returns the command that traces the failure.
func (f Failure) FormatReplayCommand() string {
	return fmt.Sprintf("go run ./cmd/ecstore simulate --seed %d --trace", f.Seed)
}

// Batch is a range of seeds.
type Batch struct {
	FirstSeed, SeedCount uint64
	WorkerCount          int
	// MaxFailures ends the batch early.
	MaxFailures int
	// OnSeed, if set, is called after each seed, by one worker at a time. failure is nil for a pass.
	OnSeed func(failure *Failure)
}

// Summary is the outcome of a Batch.
type Summary struct {
	SeedCount uint64
	Counters  Counters
	// Failures is in ascending order of seed.
	Failures []Failure
}

// Run simulates the seeds in parallel until all are done, MaxFailures have failed or ctx ends.
func (b Batch) Run(ctx context.Context) Summary {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	summary := Summary{Counters: Counters{}}
	var nextIndex atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	record := func(seed uint64, counters Counters, violation *Violation) {
		mutex.Lock()
		defer mutex.Unlock()
		summary.SeedCount++
		for name, count := range counters {
			summary.Counters[name] += count
		}
		var failure *Failure
		if violation != nil {
			failure = &Failure{seed, violation}
			summary.Failures = append(summary.Failures, *failure)
			if len(summary.Failures) >= b.MaxFailures {
				cancel()
			}
		}
		if b.OnSeed != nil {
			b.OnSeed(failure)
		}
	}
	for range b.WorkerCount {
		workers.Go(func() {
			for index := nextIndex.Add(1); index <= b.SeedCount && ctx.Err() == nil; index = nextIndex.Add(1) {
				seed := b.FirstSeed + index - 1
				counters, violation := RunSeed(seed, nil)
				record(seed, counters, violation)
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}
