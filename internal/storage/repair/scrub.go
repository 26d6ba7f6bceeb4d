package repair

import (
	"errors"
	"time"

	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine"
)

const (
	// scrubPeriod is the time between the starts of two scrubs that nobody requested.
	scrubPeriod = 30 * 24 * time.Hour
	// periodicScrubCost multiplies what such a scrub is charged, which leaves it a quarter of the rate.
	periodicScrubCost = 4
	// scrubSaveInterval bounds the work that a restart repeats.
	scrubSaveInterval = time.Minute
)

var errScrubRequested = errors.New("a newer scrub was requested")

// scrubState is the durable progress of scrubbing.
type scrubState struct {
	// generation is the request that the latest scrub serves, and completed the newest one served.
	generation, completed uint64
	started               time.Time
	isRunning             bool
	nextKey               string
}

func (s *Service) loadScrubState() (state scrubState, err error) {
	err = s.decodeRecord(scrubRecord, func(r *wire.Reader) {
		state.generation, state.completed, state.started = r.ReadUvarint(), r.ReadUvarint(), time.Unix(r.ReadSize(), 0)
		state.isRunning, state.nextKey = r.ReadBool(), r.ReadString(wire.MaxKeyLength)
	})
	return state, err
}

// saveScrubState tolerates a failure, which only makes the next boot repeat some work.
func (s *Service) saveScrubState(state *scrubState) {
	value := wire.AppendUvarint(wire.AppendUvarint(nil, state.generation), state.completed)
	value = wire.AppendBool(wire.AppendUvarint(value, uint64(state.started.Unix())), state.isRunning)
	if err := s.putRecord(scrubRecord, wire.AppendString(value, state.nextKey)); err != nil {
		s.recordFailure("storing the scrub progress", err)
	}
}

// runScrubs verifies every fragment once per scrubPeriod, and whenever an operator requests it.
func (s *Service) runScrubs() {
	state, err := s.loadScrubState()
	if err != nil || state.started.IsZero() {
		state = scrubState{started: time.Now()}
		s.saveScrubState(&state)
	}
	for delay := time.Duration(0); s.waitFor(s.scrubDue, delay); {
		s.metrics.scrubGeneration.Store(state.completed)
		requested := s.Control.GetSettings().ScrubGeneration
		if delay = time.Until(state.started.Add(scrubPeriod)); requested > state.generation || !state.isRunning && delay <= 0 {
			state = scrubState{generation: max(requested, state.generation), completed: state.completed, started: time.Now(), isRunning: true}
		}
		if !state.isRunning {
			continue
		}
		switch err := s.scrubStore(&state); {
		case err == nil:
			state.completed, state.isRunning, state.nextKey, delay = state.generation, false, "", 0
			s.saveScrubState(&state)
		case errors.Is(err, errScrubRequested):
			delay = 0
		default:
			s.recordFailure("scrub", err)
			delay = s.Timing.Deadline
		}
	}
}

// scrubStore continues a scrub. Marking a damaged fragment puts its key in the repair backlog.
func (s *Service) scrubStore(state *scrubState) error {
	cost, saved := 1, time.Now()
	if state.generation == state.completed {
		cost = periodicScrubCost
	}
	s.metrics.scrubProgressBytes.Store(0)
	s.metrics.isScrubbing.Store(true)
	defer s.metrics.isScrubbing.Store(false)
	return s.store.Scrub(s.ctx, engine.ScrubOptions{
		Start: state.nextKey,
		Pace: func(key string, byteCount int) error {
			s.metrics.scrubbedBytes.Add(int64(byteCount))
			s.metrics.scrubProgressBytes.Add(int64(byteCount))
			if state.nextKey = key; time.Since(saved) > scrubSaveInterval {
				saved = time.Now()
				s.saveScrubState(state)
			}
			if s.Control.GetSettings().ScrubGeneration > state.generation {
				return errScrubRequested
			}
			return s.pacer.wait(s.ctx, cost*(byteCount+requestCost))
		},
	})
}
