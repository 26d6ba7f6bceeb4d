package bench

import (
	"context"
	"fmt"
	"time"

	"ecstore/internal/tools/bench/group"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/report"
)

// joinGroup adopts the leader's dataset, if the generator is in a group.
func (r *runner) joinGroup(ctx context.Context) (err error) {
	plan := group.Plan{
		Dataset: r.config.Workload.Dataset, IsPreloaded: r.config.ResumeHistoryPath != "", SkipFinalRead: r.config.SkipFinalRead,
		LastWriteID: r.log.GetLastWriteID(),
	}
	if r.config.Group.IsEnabled() {
		if r.member, err = group.Join(ctx, r.config.Group, r.config.describeLoad(), r.log, &plan); err != nil {
			return err
		}
		r.config.Workload.Dataset, r.sequenceBase = plan.Dataset, uint64(r.config.Group.Index)<<48
	}
	r.isPreloaded, r.config.SkipFinalRead = plan.IsPreloaded, plan.SkipFinalRead
	return nil
}

// describeLoad returns the settings that one report assumes for all generators of its group.
func (c *Config) describeLoad() string {
	w := &c.Workload
	return fmt.Sprintf("rate=%g clients=%d warmup=%s duration=%s mix=%+v skews=%g,%g,%g group_affinity=%t",
		c.Rate, c.ClientCount, c.Warmup, c.Duration, w.Mix, w.ReadSkew, w.WriteSkew, w.TagSkew, c.GroupAffinity != nil)
}

func (r *runner) waitForGroup(phase string) error {
	if r.member == nil {
		return nil
	}
	return r.member.WaitForAll(phase)
}

// mergeGroup gives the leader's log and report the operations of all generators.
func (r *runner) mergeGroup(result *report.Report) error {
	phase := r.loadPhase
	others, err := r.member.Finish(group.Result{
		LoadStartIndex: r.loadStartIndex, LoadEndIndex: r.loadEndIndex, OfferedRate: phase.OfferedRate, ClientCount: phase.ClientCount,
		BodyBytes: phase.BodyBytes, GeneratorCPUTime: phase.GeneratorCPUTime,
		ReadKeyCount: result.FinalRead.KeyCount, UnansweredKeyCount: result.FinalRead.UnansweredKeyCount,
	})
	if err != nil || others == nil {
		return err
	}
	measured, ownCount, totalWidening := history.NewLog(), r.log.Len(), time.Duration(0)
	for operation := range r.log.IterateFrom(r.loadStartIndex) {
		if measured.Len() < r.loadEndIndex-r.loadStartIndex {
			measured.Append(operation)
		}
	}
	for _, other := range others {
		widening, err := other.Merge(r.log, measured)
		if err != nil {
			return err
		}
		totalWidening += widening
		phase.OfferedRate += other.OfferedRate
		phase.ClientCount += other.ClientCount
		phase.BodyBytes += other.BodyBytes
		phase.GeneratorCPUTime += other.GeneratorCPUTime
		result.FinalRead.KeyCount += other.ReadKeyCount
		result.FinalRead.UnansweredKeyCount += other.UnansweredKeyCount
	}
	result.Group = &report.Group{GeneratorCount: len(others) + 1, MeanWideningMilliseconds: 1e3 * totalWidening.Seconds() / float64(max(r.log.Len()-ownCount, 1))}
	if result.Load != nil {
		for operation := range measured.IterateFrom(0) {
			phase.Start, phase.End = min(phase.Start, operation.GetScheduledTime()), max(phase.End, operation.End)
		}
		result.Load = report.SummarizeLoad(phase, measured.IterateFrom(0))
	}
	return nil
}
