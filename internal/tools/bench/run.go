package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/tools/bench/client"
	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/bench/group"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/bench/usage"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

// runner holds the state that the phases of one run share.
type runner struct {
	config   Config
	log      *history.Log
	progress progressWriter
	threads  []thread
	sampler  *workload.Sampler
	// injector is nil in a run without faults.
	injector *faults.Injector
	affinity *affinity
	errors   *report.ErrorSampler
	// writers is nil unless config.Writers is set.
	writers *runner
	// sequenceBase is the sequence number of the next phase's first request.
	sequenceBase uint64
	bodyBytes    atomic.Int64
	// verifiedCount is the length of the log's prefix that verifyPutETags has covered.
	verifiedCount int
	// member is nil for a generator that runs alone.
	member      *group.Member
	isPreloaded bool
	// loadPhase is the latest measured load, whose operations are between the two indexes of the log.
	loadPhase                    report.Phase
	loadStartIndex, loadEndIndex int
}

// Run performs the run that config describes. An error means that the run could
// not be carried out; a defect of the store is in the report's Failures.
// Cancelling ctx ends the load early, skips the final read and still checks
// what was recorded.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, err := newRunner(ctx, config)
	if err != nil {
		return nil, err
	}
	defer r.closeThreads()
	if config.Writers != nil {
		if r.writers, err = r.newWriterRunner(); err != nil {
			return nil, err
		}
	}
	if config.Faults.IsEnabled() {
		if r.injector, err = faults.NewInjector(ctx, config.Faults, config.ClusterPath, &r.config.Workload.Dataset, r.log); err != nil {
			return nil, err
		}
	}
	result := &report.Report{System: config.Cluster.System, Workload: r.config.Workload, Hardware: usage.DescribeHardware()}
	if !r.isPreloaded {
		if result.Preload, err = r.preload(ctx); err != nil {
			return nil, err
		}
	} else if config.Group.Index == 0 && !config.SkipCheck {
		result.ResumedViolationCount = history.Check(r.log).ViolationCount
	}
	if err := r.loadAffinity(ctx); err != nil {
		return nil, err
	}
	if err := r.waitForGroup("load"); err != nil {
		return nil, err
	}
	r.avoidImpairedEndpoints()
	if err := r.enableVersioning(ctx); err != nil {
		return nil, fmt.Errorf("versioning: %w", err)
	}
	feed, err := r.startFeed(ctx)
	if err != nil {
		return nil, fmt.Errorf("change feed: %w", err)
	}
	result.SecondBucket, err = config.SecondBucket.runBeside(ctx, &r.config, func() {
		switch {
		case config.SearchCapacity:
			result.Capacity, result.Load = r.searchCapacity(ctx)
		case config.Duration > 0 && r.writers != nil:
			r.warmUp(ctx, config.Rate)
			result.Load, result.Writers = r.measureBesideWriters(ctx)
		case config.Duration > 0:
			r.warmUp(ctx, config.Rate)
			result.Load = r.measureLoad(ctx, config.Rate, config.Duration)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("second bucket: %w", err)
	}
	result.Feed, err = r.finishFeed(ctx, feed)
	if err != nil {
		return nil, fmt.Errorf("change feed: %w", err)
	}
	r.verifyPutETags()
	if err := r.waitForGroup("final read"); err != nil {
		return nil, err
	}
	result.FinalRead = new(report.Scan)
	if !r.config.SkipFinalRead {
		result.FinalRead = r.readAllKeys(ctx)
	}
	if r.member != nil {
		if err := r.mergeGroup(result); err != nil {
			return nil, err
		}
	}
	if config.Audit {
		fmt.Fprintln(config.Progress, "audit")
		result.Audit = faults.AuditCluster(ctx, config.ClusterPath, &r.config.Workload.Dataset, config.Faults.RecoveryTimeout)
	}
	result.Interrupted = ctx.Err() != nil
	if config.SaveHistoryPath != "" {
		// Idle connections may hold every file descriptor.
		r.closeThreads()
		err = r.log.Save(config.SaveHistoryPath, &r.config.Workload.Dataset)
	}
	if config.Group.Index == 0 && !config.SkipCheck {
		fmt.Fprintf(config.Progress, "check: %d operations\n", r.log.Len())
		checkStart := time.Now()
		result.Check = history.Check(r.log)
		result.CheckSeconds = time.Since(checkStart).Seconds()
	}
	result.Errors = r.errors.ListSamples()
	result.ListFailures(config.AllowRefusals)
	return result, err
}

func newRunner(ctx context.Context, config Config) (*runner, error) {
	r := &runner{config: config, log: history.NewLog(), errors: new(report.ErrorSampler), progress: progressWriter{output: config.Progress}}
	dataset := &r.config.Workload.Dataset
	dataset.Nonce = rand.Uint64()
	var err error
	if config.ResumeHistoryPath != "" {
		if r.log, err = history.Load(config.ResumeHistoryPath, dataset); err != nil {
			return nil, err
		}
	}
	r.verifiedCount = r.log.Len()
	if err := r.config.validate(); err != nil {
		return nil, err
	}
	if err := r.joinGroup(ctx); err != nil {
		return nil, err
	}
	r.sampler = workload.NewSampler(&r.config.Workload)
	if err := r.createThreads(); err != nil {
		r.closeThreads()
		return nil, err
	}
	return r, nil
}

// avoidImpairedEndpoints stands for the load balancer of a system such as MinIO,
// whose storage servers are also its endpoints. A storage fault is then measured
// through the healthy endpoints, as in a system with separate proxies.
func (r *runner) avoidImpairedEndpoints() {
	if r.injector == nil {
		return
	}
	for _, endpointIndex := range r.injector.ListImpairedStorageEndpoints() {
		for _, thread := range r.threads {
			thread.client.AvoidEndpoint(endpointIndex)
		}
	}
}

// execute performs one request and records it. A zero scheduledTime means now. A change
// with If-Match follows a HEAD of its key. If that finds no object, a PUT becomes a create and a DELETE is omitted.
func (r *runner) execute(session *client.Session, request workload.Request, sequence uint64, scheduledTime time.Duration) (history.Outcome, error) {
	if request.Kind.HasBase() {
		headStart := r.log.Now()
		outcome, err := r.execute(session, workload.Request{Kind: history.Head, Key: request.Key}, sequence, scheduledTime)
		if outcome == history.NotFound && request.Kind == history.PutIfMatch {
			request.Kind = history.PutIfAbsent
		} else if outcome != history.OK {
			return outcome, err
		}
		if scheduledTime > 0 {
			// The change is as late as its HEAD was, and its latency excludes that HEAD.
			scheduledTime += r.log.Now() - headStart
		}
	}
	var operation history.Operation
	bodySize, err := session.Execute(request, r.affinity.chooseEndpoint(request.Key, sequence), &operation)
	r.bodyBytes.Add(bodySize)
	r.record(&operation, scheduledTime, err)
	return operation.Outcome, err
}

var errDropped = errors.New("every connection was busy for the whole timeout")

// drop records a request that is already a timeout before it can be sent.
func (r *runner) drop(request workload.Request, scheduledTime time.Duration) {
	now := r.log.Now()
	r.record(&history.Operation{Start: now, End: now, Key: request.Key, Kind: request.Kind, Outcome: history.Dropped}, scheduledTime, errDropped)
}

func (r *runner) record(operation *history.Operation, scheduledTime time.Duration, err error) {
	if scheduledTime > 0 {
		operation.LatenessMicroseconds = uint32((operation.Start - scheduledTime).Microseconds())
	}
	r.log.Append(operation)
	if err != nil {
		r.errors.AddError(*operation, err)
	}
}

func (r *runner) warmUp(ctx context.Context, rate float64) {
	if r.config.Warmup > 0 {
		r.generateLoad(ctx, "warmup", rate, r.config.Warmup, nil)
	}
}

// measureLoad runs one load phase and summarizes it.
func (r *runner) measureLoad(ctx context.Context, rate float64, duration time.Duration) *report.Load {
	r.runLoadPhase(ctx, rate, duration)
	r.verifyPutETags()
	return report.SummarizeLoad(r.loadPhase, r.log.IterateFrom(r.loadStartIndex))
}

// runLoadPhase sets loadPhase and its indexes.
func (r *runner) runLoadPhase(ctx context.Context, rate float64, duration time.Duration) {
	monitor := usage.StartMonitor(r.listProcesses)
	countSentBytes := usage.StartTrafficCounter(r.config.Cluster.Processes)
	countDiskAccesses := usage.StartDiskCounter(ctx, r.config.Cluster.Processes)
	firstIndex, ownCPUTime := r.log.Len(), usage.GetOwnCPUTime()
	r.bodyBytes.Store(0)
	phase := report.Phase{Start: r.log.Now(), Duration: duration, Timeout: r.config.Timeout, TimelineInterval: r.config.TimelineInterval,
		ClientCount: r.config.ClientCount}
	if r.config.ClientCount == 0 {
		phase.OfferedRate = rate
	}
	var finishFaults func()
	if r.injector != nil {
		finishFaults = r.injector.Start(ctx, &r.progress)
	}
	r.generateLoad(ctx, "load", rate, duration, r.config.Bursts)
	phase.End, phase.GeneratorCPUTime = r.log.Now(), usage.GetOwnCPUTime()-ownCPUTime
	phase.Roles, phase.BodyBytes = monitor.Stop(), r.bodyBytes.Load()
	if r.config.Cluster.System == client.SystemECStore {
		phase.StorageSentBytes, phase.EmulatedDisks = countSentBytes(), countDiskAccesses()
	}
	if r.injector != nil {
		fmt.Fprintln(&r.progress, "recovery")
		finishFaults()
		phase.Faults = r.injector.Summarize(r.log.IterateFrom(firstIndex), r.config.Timeout)
	}
	r.loadPhase, r.loadStartIndex, r.loadEndIndex = phase, firstIndex, r.log.Len()
}

// verifyPutETags hashes the bodies of the PUTs since its last call, on every CPU.
func (r *runner) verifyPutETags() {
	var puts []*history.Operation
	for operation := range r.log.IterateFrom(r.verifiedCount) {
		if operation.Kind.IsPut() && operation.TagID != 0 {
			puts = append(puts, operation)
		}
	}
	r.verifiedCount = r.log.Len()
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(puts)); index = nextIndex.Add(1) - 1 {
				if err := client.VerifyPutETag(&r.config.Workload.Dataset, puts[index]); err != nil {
					r.errors.AddError(*puts[index], err)
				}
			}
		})
	}
	workers.Wait()
}

// listProcesses reads the cluster file again, because a restart changes a PID.
func (r *runner) listProcesses() []clusterfile.Process {
	if r.config.ClusterPath != "" {
		if cluster, err := clusterfile.Read(r.config.ClusterPath); err == nil {
			return cluster.Processes
		}
	}
	return r.config.Cluster.Processes
}
