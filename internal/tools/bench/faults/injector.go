package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

const maxUnpermittedSamples = 10

// Options selects the faults of a run.
type Options struct {
	Script []Fault
	// Random runs seeded episodes instead of a script, with RandomKinds or else all kinds.
	Random      bool
	RandomKinds []string
	Seed        uint64
	// RecoveryTimeout bounds the wait for full redundancy after the last fault has ended.
	RecoveryTimeout time.Duration
}

// IsEnabled reports whether the options ask for any fault.
func (o *Options) IsEnabled() bool { return o.Random || len(o.Script) > 0 }

// Injector applies faults to the processes of one cluster file.
type Injector struct {
	dataset *workload.Dataset
	// placementError is the failure of Start to read the servers of the keys.
	placementError error

	options     Options
	cluster     *clusterfile.Cluster
	targets     map[string]*target
	randomKinds []Kind
	random      *rand.Rand
	log         *history.Log
	progress    io.Writer
	backlogs    backlogTracker
	activeCount atomic.Int64 // faults in effect

	mutex      sync.Mutex // protects classifier.events and progress
	classifier classifier
}

// NewInjector checks that every fault can be applied, and changes nothing. dataset may be nil if log gets no operation.
func NewInjector(ctx context.Context, options Options, clusterPath string, dataset *workload.Dataset, log *history.Log) (*Injector, error) {
	if clusterPath == "" {
		return nil, errors.New("faults need a cluster file, which names the processes")
	}
	clusterPath, err := filepath.Abs(clusterfile.ResolvePath(clusterPath))
	if err != nil {
		return nil, err
	}
	i := &Injector{options: options, dataset: dataset, targets: map[string]*target{}, random: rand.New(rand.NewPCG(options.Seed, 0)), log: log}
	if i.cluster, err = clusterfile.Read(clusterPath); err != nil {
		return nil, err
	}
	i.indexProcesses(clusterPath)
	if options.Random {
		err = i.prepareRandomMode()
	} else {
		err = i.prepareScript()
	}
	// A restarted process outlives this one, so it must not inherit descriptors such as a caller's lock.
	return i, errors.Join(err, unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC))
}

func (i *Injector) indexProcesses(clusterPath string) {
	i.backlogs = backlogTracker{readClock: i.readClock, drainedTimes: map[*target]Instant{}}
	i.classifier.endpointProcesses = make([]string, len(i.cluster.Endpoints))
	for _, process := range i.cluster.Processes {
		t := newTarget(process, clusterPath)
		if !t.isRunning() {
			continue // stopped on purpose before the run
		}
		i.targets[t.ID] = t
		if t.Role == clusterfile.RoleStorage {
			i.classifier.serverProcesses = append(i.classifier.serverProcesses, slices.Repeat([]string{t.ID}, len(t.ListServers()))...)
		}
		if t.Role == clusterfile.RoleStorage && t.adminAddress != "" {
			i.backlogs.servers = append(i.backlogs.servers, t)
		}
		for index, endpoint := range i.cluster.Endpoints {
			if strings.Contains(endpoint+"/", "//"+t.Address+"/") {
				i.classifier.endpointProcesses[index] = t.ID
			}
		}
	}
	i.cluster.Processes = slices.DeleteFunc(i.cluster.Processes, func(process clusterfile.Process) bool { return i.targets[process.ID] == nil })
}

func (i *Injector) prepareScript() (err error) {
	if i.options.Script, err = resolveTargets(i.options.Script, i.cluster, i.random); err != nil {
		return err
	}
	for index, scripted := range i.options.Script {
		for _, id := range scripted.IDs {
			if err := i.checkTarget(scripted.Kind, id); err != nil {
				return err
			}
		}
		for _, id := range scripted.Peers {
			if i.targets[id] == nil {
				return fmt.Errorf("peers=%s is not a running process of the cluster file", id)
			}
			for _, disk := range i.targets[id].Disks {
				i.options.Script[index].Peers = append(i.options.Script[index].Peers, disk.Name)
			}
		}
	}
	return nil
}

func (i *Injector) prepareRandomMode() error {
	for _, name := range i.options.RandomKinds {
		if !slices.Contains(randomKinds, Kind(name)) {
			return fmt.Errorf("fault kind %q must be one of %v", name, randomKinds)
		}
		i.randomKinds = append(i.randomKinds, Kind(name))
	}
	if len(i.randomKinds) == 0 {
		i.randomKinds = randomKinds
	}
	if len(i.cluster.FilterByRole(clusterfile.RoleStorage)) == 0 {
		return errors.New("the cluster file lists no running storage server")
	}
	for _, process := range i.cluster.Processes {
		for _, kind := range i.randomKinds {
			if process.Role == clusterfile.RoleOther || !kind.supportsRole(process.Role) {
				continue
			}
			if err := i.checkTarget(kind, process.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *Injector) checkTarget(kind Kind, id string) error {
	t := i.targets[id]
	switch {
	case t == nil:
		return fmt.Errorf("%s is not a running process of the cluster file", id)
	case !kind.supportsRole(t.Role):
		return fmt.Errorf("kind=%s does not apply to %s, whose role is %s", kind, id, t.Role)
	case kind.usesFaultFile() && t.faultFile == "":
		return fmt.Errorf("kind=%s needs --fault-file in the argv of %s", kind, id)
	case kind.losesData():
		return errors.Join(t.checkDataDirectory(), t.checkIdentity())
	default:
		return t.checkIdentity()
	}
}

// ListImpairedStorageEndpoints returns the indexes of the endpoints that are
// storage servers and the target of a scripted fault.
func (i *Injector) ListImpairedStorageEndpoints() (indexes []int) {
	for index, id := range i.classifier.endpointProcesses {
		isTarget := slices.ContainsFunc(i.options.Script, func(scripted Fault) bool { return slices.Contains(scripted.IDs, id) })
		if isTarget && i.targets[id].Role == clusterfile.RoleStorage {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (i *Injector) readClock() Instant { return Instant(i.log.Now() - i.classifier.origin) }

func (i *Injector) addEvent(event *Event) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.classifier.events = append(i.classifier.events, event)
	fmt.Fprintf(i.progress, "%8.3fs %s %s %s\n", event.Began.Seconds(), event.Kind, event.Process, event.Parameters)
}

// Start begins the schedule now, and reports each fault to progress. The
// returned function ends the active faults and waits for the recovery, unless
// ctx has ended. Every process is running again when it returns.
func (i *Injector) Start(ctx context.Context, progress io.Writer) (finish func()) {
	// The placement depends on the ID of the bucket, which may not exist yet in NewInjector.
	if servers := i.backlogs.servers; i.dataset != nil && len(servers) > 0 && len(i.classifier.serverProcesses) > serversPerKey {
		i.classifier.listKeyServers, i.placementError = readPlacement(ctx, servers, i.dataset)
	}
	i.classifier.origin, i.progress = i.log.Now(), progress
	loadCtx, endLoad := context.WithCancel(ctx)
	var schedule sync.WaitGroup
	schedule.Go(func() {
		if !i.options.Random {
			i.runScript(ctx, loadCtx, i.options.Script)
			return
		}
		// After a failed recovery, further faults could exceed the limits on data loss.
		for interruptible.Sleep(loadCtx, time.Second) && !slices.ContainsFunc(i.classifier.events, func(event *Event) bool { return event.Error != "" }) {
			i.runScript(ctx, loadCtx, generateEpisode(i.cluster, i.randomKinds, i.random))
		}
	})
	return func() {
		endLoad()
		schedule.Wait()
	}
}

// runScript returns when the cluster has recovered from every fault in script.
func (i *Injector) runScript(ctx, loadCtx context.Context, script []Fault) {
	var running sync.WaitGroup
	for _, scripted := range script {
		for _, id := range scripted.IDs {
			random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
			running.Go(func() {
				if !interruptible.Sleep(loadCtx, scripted.At) {
					return
				}
				i.activeCount.Add(1)
				event := i.runFault(loadCtx, scripted, i.targets[id], random)
				i.activeCount.Add(-1)
				i.awaitRecovery(ctx, event, i.targets[id])
			})
		}
	}
	running.Wait()
}

// Summarize classifies the refusals among operations, which had the given
// request timeout. It reports a process that has crashed, and starts it again.
func (i *Injector) Summarize(operations iter.Seq[*history.Operation], timeout time.Duration) *Summary {
	summary := &Summary{Seed: i.options.Seed, RefusalsByReason: map[Reason]int64{}}
	if i.placementError != nil {
		summary.Errors = append(summary.Errors, i.placementError.Error())
	}
	for _, event := range i.classifier.events {
		summary.addEvent(event)
	}
	for _, process := range i.cluster.Processes {
		t := i.targets[process.ID]
		summary.ReplacedDiskCount += t.replacedDiskCount.Load()
		if !t.isRunning() {
			summary.Errors = append(summary.Errors, errors.Join(fmt.Errorf("%s exited by itself; see %s", t.ID, t.GetLogPath()), t.start()).Error())
		}
	}
	i.classifier.timeout = timeout
	unsettled := findUnsettled(operations)
	undecided, backlog := findUndecided(operations), newBacklogMatcher(&i.classifier, operations)
	for operation := range operations {
		if !operation.Outcome.IsRefusal() {
			continue
		}
		reason := i.classifier.classifyRefusal(operation)
		if reason == ReasonNotPermitted && undecided[operation] {
			reason = ReasonUndecided
		} else if reason == ReasonNotPermitted && unsettled[operation] {
			reason = ReasonUnsettled
		} else if reason == ReasonNotPermitted && backlog.matchRefusal(operation) {
			reason = ReasonBacklog
		}
		summary.RefusalsByReason[reason]++
		if reason == ReasonNotPermitted && len(summary.UnpermittedSamples) < maxUnpermittedSamples {
			relative := *operation
			relative.Start, relative.End = operation.Start-i.classifier.origin, operation.End-i.classifier.origin
			summary.UnpermittedSamples = append(summary.UnpermittedSamples, relative.String())
		}
	}
	return summary
}
