package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"ecstore/internal/tools/bench/fields"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/bench/workload"
)

// Writers describes an open loop of changes that runs beside the measured load, on connections of its own. It changes the
// keys that the load reads, and its operations are part of the checked history.
type Writers struct {
	Mix             workload.Mix
	Rate            float64
	ConnectionCount int
}

// ParseWriters parses a description such as "put=9,tag=1,rate=60000,connections=4096". Without weights, the writers send only PUTs.
func ParseWriters(text string) (*Writers, error) {
	w := &Writers{ConnectionCount: 4096}
	err := fields.Parse(text, fields.Setters{
		"put": fields.SetFloat(&w.Mix.Put), "tag": fields.SetFloat(&w.Mix.Tag), "delete": fields.SetFloat(&w.Mix.Delete),
		"rate": fields.SetFloat(&w.Rate), "connections": fields.SetInt(&w.ConnectionCount),
	})
	if w.Mix == (workload.Mix{}) {
		w.Mix.Put = 1
	}
	return w, err
}

// validateWriters requires that the kind of an operation shows whether the load or the writers sent it.
func (c *Config) validateWriters() error {
	mix := c.Workload.Mix
	switch {
	case c.Writers == nil:
		return nil
	case mix != workload.Mix{Get: mix.Get, Head: mix.Head}:
		return fmt.Errorf("writers need a load of only reads, such as that of the workload rerender; got mix=%+v", mix)
	case c.SearchCapacity || c.Group.IsEnabled() || c.Faults.IsEnabled() || c.GroupAffinity != nil:
		return errors.New("writers cannot be combined with a capacity search, a group of generators, faults or group affinity")
	}
	return nil
}

// newWriterRunner returns a runner for config.Writers that shares the dataset, the history and the error samples of r.
// The caller must call its closeThreads.
func (r *runner) newWriterRunner() (*runner, error) {
	writers, config := r.config.Writers, r.config
	config.Workload.Mix, config.Rate, config.MaxConnections = writers.Mix, writers.Rate, writers.ConnectionCount
	config.Writers, config.Bursts, config.ClientCount = nil, nil, 0
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("writers: %w", err)
	}
	w := &runner{config: config, log: r.log, errors: r.errors, progress: progressWriter{output: NewDefaultConfig().Progress}}
	w.sampler = workload.NewSampler(&w.config.Workload)
	if err := w.createThreads(); err != nil {
		w.closeThreads()
		return nil, err
	}
	return w, nil
}

// measureBesideWriters runs the measured load beside the writers, and summarizes each. The CPU times of load are
// those of both, divided by the answers of load.
func (r *runner) measureBesideWriters(ctx context.Context) (load, writers *report.Load) {
	w, firstIndex := r.writers, r.log.Len()
	phase := report.Phase{
		Start: r.log.Now(), Duration: r.config.Duration, Timeout: r.config.Timeout, TimelineInterval: r.config.TimelineInterval, OfferedRate: w.config.Rate,
	}
	var writing sync.WaitGroup
	writing.Go(func() { w.generateLoad(ctx, "writers", w.config.Rate, phase.Duration, nil) })
	r.runLoadPhase(ctx, r.config.Rate, r.config.Duration)
	writing.Wait()
	phase.End, phase.BodyBytes = r.log.Now(), w.bodyBytes.Load()
	r.verifyPutETags()
	return report.SummarizeLoad(r.loadPhase, r.iterateKinds(firstIndex, true)), report.SummarizeLoad(phase, r.iterateKinds(firstIndex, false))
}

// iterateKinds yields the operations from firstIndex on whose Kind.IsRead equals isRead.
func (r *runner) iterateKinds(firstIndex int, isRead bool) iter.Seq[*history.Operation] {
	return func(yield func(*history.Operation) bool) {
		for operation := range r.log.IterateFrom(firstIndex) {
			if operation.Kind.IsRead() == isRead && !yield(operation) {
				return
			}
		}
	}
}
