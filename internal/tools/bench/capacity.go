package bench

import (
	"context"
	"fmt"
	"math"
	"time"

	"ecstore/internal/tools/bench/report"
)

// capacityResolution is the ratio between a failing and a passing rate at which the search stops.
const capacityResolution = 1.05

// searchCapacity returns the search's trials and the load phase that confirmed
// the capacity, which is nil if no rate was confirmed.
func (r *runner) searchCapacity(ctx context.Context) (*report.Capacity, *report.Load) {
	capacity := &report.Capacity{}
	var lastLoad *report.Load
	runTrial := func(rate float64, duration time.Duration) bool {
		r.warmUp(ctx, rate)
		lastLoad = r.measureLoad(ctx, rate, duration)
		trial := report.NewTrial(lastLoad)
		capacity.Trials = append(capacity.Trials, trial)
		fmt.Fprintln(r.config.Progress, " ", trial)
		return trial.Passed && ctx.Err() == nil
	}
	capacity.Rate = findCapacity(ctx, r.config.Rate,
		func(rate float64) bool { return runTrial(rate, r.config.ProbeDuration) },
		func(rate float64) bool { return runTrial(rate, r.config.Duration) })
	if capacity.Rate == 0 {
		return capacity, nil
	}
	return capacity, lastLoad
}

// findCapacity brackets the capacity by doubling or halving, bisects the
// bracket with probes, and then lowers the rate in growing steps until confirm
// passes. It returns the confirmed rate, or 0.
func findCapacity(ctx context.Context, initialRate float64, probe, confirm func(rate float64) bool) float64 {
	passing, failing := 0.0, math.Inf(1)
	for rate := initialRate; rate >= 1 && rate <= maxRate && failing > passing*capacityResolution && ctx.Err() == nil; {
		if probe(rate) {
			passing = rate
		} else {
			failing = rate
		}
		if math.IsInf(failing, 1) {
			rate *= 2
		} else {
			rate = (passing + failing) / 2
		}
	}
	for step := capacityResolution - 1; passing >= 1 && ctx.Err() == nil; step *= 1.5 {
		if confirm(passing) {
			return passing
		}
		passing /= 1 + step
	}
	return 0
}
