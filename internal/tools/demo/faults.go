package demo

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/clusterfile"
)

const (
	faultServerCount = 3
	recoveryTimeout  = 2 * time.Minute
)

// faultsByKind holds the fault of each button.
var faultsByKind = map[faults.Kind]faults.Fault{
	faults.Lag:  {Kind: faults.Lag, Duration: 15 * time.Second, Delay: 500 * time.Millisecond},
	faults.Kill: {Kind: faults.Kill, Duration: 6 * time.Second},
}

var errFaultActive = errors.New("the previous fault has not ended")

// faultState describes the latest fault.
type faultState struct {
	Kind    faults.Kind `json:"kind"`
	Servers []string    `json:"servers"`
	// Phase is "" before the first fault, then "active", "recovering" and "ended".
	Phase string `json:"phase"`
	Error string `json:"error"`
}

// faultRunner runs one fault at a time, through the cluster's recovery, so that the buttons cannot
// impair more servers than the erasure code tolerates.
type faultRunner struct {
	directory string
	servers   []*clusterfile.Process
	running   sync.WaitGroup

	mutex sync.Mutex
	state faultState
}

func (r *faultRunner) getState() faultState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state
}

func (r *faultRunner) setPhase(phase string, errorMessages []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state.Phase, r.state.Error = phase, strings.Join(errorMessages, "; ")
}

// startFault applies fault to random servers until its duration has passed or ctx ends.
func (r *faultRunner) startFault(ctx context.Context, fault faults.Fault) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state.Phase == "active" || r.state.Phase == "recovering" {
		return errFaultActive
	}
	for _, index := range slices.Sorted(slices.Values(rand.Perm(len(r.servers))[:faultServerCount])) {
		fault.IDs = append(fault.IDs, r.servers[index].ID)
	}
	log := history.NewLog()
	injector, err := faults.NewInjector(ctx, faults.Options{Script: []faults.Fault{fault}, RecoveryTimeout: recoveryTimeout}, r.directory, nil, log)
	if err != nil {
		return err
	}
	r.state = faultState{Kind: fault.Kind, Servers: fault.IDs, Phase: "active"}
	r.running.Go(func() {
		finish := injector.Start(ctx, io.Discard)
		interruptible.Sleep(ctx, fault.Duration)
		r.setPhase("recovering", nil)
		finish()
		r.setPhase("ended", injector.Summarize(log.IterateFrom(0), 0).Errors)
	})
	return nil
}
