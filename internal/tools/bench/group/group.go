// Package group joins load generators on several machines into one run on the same keys. Generator 0,
// the leader, shares its dataset, is the reference for the others' clocks, and receives their histories.
package group

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"sync"
	"time"

	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
)

const (
	maxCount    = 256
	joinTimeout = 2 * time.Minute
)

// Config places a generator in a group. The zero Config is a generator that runs alone.
type Config struct {
	// LeaderAddress is the HOST:PORT on which generator 0 listens.
	LeaderAddress string
	Index, Count  int
}

// IsEnabled reports whether the generator has partners.
func (c Config) IsEnabled() bool { return c != Config{} }

// Validate checks an enabled Config.
func (c Config) Validate() error {
	if c.LeaderAddress == "" || c.Count < 2 || c.Count > maxCount || c.Index < 0 || c.Index >= c.Count {
		return fmt.Errorf("a group needs a leader address, generator_count=%d from 2 to %d, and generator_index=%d below that", c.Count, maxCount, c.Index)
	}
	return nil
}

// Plan is what every generator takes from the leader.
type Plan struct {
	Dataset       workload.Dataset
	IsPreloaded   bool
	SkipFinalRead bool
	LastWriteID   uint32
}

// Member is one generator's connection to the group.
type Member struct {
	config Config
	log    *history.Log
	client *rpc.Client
	// leader is nil except in generator 0, which needs no samples.
	leader *Leader

	samplesMutex sync.Mutex
	samples      clockSamples
}

// Join replaces plan by the leader's, and gives log write IDs that no other member uses. Cancelling
// ctx ends the run for all members. settings describes the load, and must equal the leader's.
func Join(ctx context.Context, config Config, settings string, log *history.Log, plan *Plan) (_ *Member, err error) {
	m := &Member{config: config, log: log}
	if config.Index == 0 {
		if m.leader, err = startLeader(ctx, config, settings, log, *plan); err != nil {
			return nil, err
		}
	}
	connection, err := dialLeader(ctx, config.LeaderAddress)
	if err != nil {
		return nil, fmt.Errorf("join generator 0: %w", err)
	}
	m.client = rpc.NewClient(connection)
	context.AfterFunc(ctx, func() { m.client.Close() })
	*plan = Plan{}
	if err := m.callLeader("Join", JoinRequest{config, settings}, plan); err != nil {
		return nil, err
	}
	log.InterleaveWriteIDs(plan.LastWriteID+uint32(config.Index), uint32(config.Count))
	if m.leader == nil {
		go func() {
			for m.sampleClock() == nil {
				time.Sleep(sampleInterval)
			}
		}()
	}
	return m, nil
}

func dialLeader(ctx context.Context, address string) (net.Conn, error) {
	for deadline := time.Now().Add(joinTimeout); ; time.Sleep(sampleInterval) {
		connection, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", address)
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return connection, err
		}
	}
}

func (m *Member) callLeader(method string, argument, reply any) error {
	if err := m.client.Call("Leader."+method, argument, reply); err != nil {
		return fmt.Errorf("%s at generator 0: %w", method, err)
	}
	return nil
}

func (m *Member) sampleClock() error {
	m.samplesMutex.Lock()
	defer m.samplesMutex.Unlock()
	sample := ClockSample{Sent: m.log.Now()}
	if err := m.callLeader("ReadClock", 0, &sample.Leader); err != nil {
		return err
	}
	sample.Received = m.log.Now()
	m.samples = append(m.samples, sample)
	return nil
}

// WaitForAll returns once every member has called it with phase.
func (m *Member) WaitForAll(phase string) error { return m.callLeader("WaitForAll", phase, new(int)) }

// Finish gives result, without its operations and samples, to the leader. There it returns the results of
// all other members. Elsewhere it returns nil once the leader's run has ended, so that the next runs start together.
func (m *Member) Finish(result Result) ([]Result, error) {
	if m.leader != nil {
		if err := m.leader.WaitForAll(finishPhase, nil); err != nil {
			return nil, err
		}
		return m.leader.results, nil
	}
	for operation := range m.log.IterateFrom(0) {
		result.Operations = append(result.Operations, *operation)
	}
	if err := m.sampleClock(); err != nil {
		return nil, err
	}
	m.samplesMutex.Lock()
	defer m.samplesMutex.Unlock()
	result.Samples = m.samples
	if err := m.callLeader("Submit", result, new(int)); err != nil {
		return nil, err
	}
	// The leader may exit before it has sent the reply.
	if err := m.callLeader("WaitForEnd", 0, new(int)); !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	return nil, nil
}
