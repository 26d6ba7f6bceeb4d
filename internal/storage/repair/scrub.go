package repair

import (
	"errors"
	"time"

	"ecstore/internal/base/codec"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

const (
	// scrubPeriod is the uptime from the start of a scrub to that of the next, unless one is requested.
	scrubPeriod = 30 * 24 * time.Hour
	// scrubTaskDuration is how long a scrub runs before it asks the scheduler again.
	scrubTaskDuration = 5 * time.Millisecond
	// scrubSaveInterval bounds the work that a restart repeats.
	scrubSaveInterval = time.Minute
	// scrubAgeSaveInterval is the interval at which an idle server stores scrubState.age.
	scrubAgeSaveInterval = 10 * time.Minute
	scrubAgeRecord       = "scrub-age"
)

var errScrubRequested = errors.New("a newer scrub was requested")

// scrubState is the durable progress of scrubbing.
type scrubState struct {
	// generation is the request that the latest scrub serves, and completed the latest one served. They are
	// compared only for equality, because a restore of the control plane lowers its generation.
	generation, completed uint64
	// started is only stored. age, which decides, is the uptime since then, as of the uptime ageUpdated.
	started         time.Time
	age, ageUpdated time.Duration
	isRunning       bool
	cursor          string
}

func (s *Service) loadScrubState() (state scrubState, err error) {
	err = s.decodeRecord(scrubRecord, func(r *wire.Reader) {
		state.generation, state.completed, state.started = r.ReadUvarint(), r.ReadUvarint(), time.Unix(r.ReadSize(), 0)
		state.isRunning, state.cursor = r.ReadBool(), r.ReadString(wire.MaxKeyLength)
	})
	if err != nil {
		return scrubState{}, err
	}
	// A directory of a release without the age record has only the wall clock to go by.
	if !state.started.IsZero() {
		state.age = min(max(time.Since(state.started), 0), scrubPeriod)
	}
	// A restart counts as a whole interval, so that frequent restarts cannot postpone the scrub.
	err = s.decodeRecord(scrubAgeRecord, func(r *wire.Reader) { state.age = time.Duration(r.ReadSize()) + scrubAgeSaveInterval })
	return state, err
}

func (state *scrubState) updateAge(uptime time.Duration) {
	state.age, state.ageUpdated = state.age+uptime-state.ageUpdated, uptime
}

// startIfDue begins a scrub from the beginning, if one is requested or the period has passed.
func (state *scrubState) startIfDue(requested uint64, uptime time.Duration) {
	state.updateAge(uptime)
	if requested != state.generation || !state.isRunning && state.age >= scrubPeriod {
		*state = scrubState{generation: requested, completed: state.completed, started: time.Now(), ageUpdated: uptime, isRunning: true}
	}
}

// saveScrubState tolerates a failure, which only makes the next boot repeat some work.
func (s *Service) saveScrubState(state *scrubState) {
	value := codec.AppendUvarint(codec.AppendUvarint(nil, state.generation), state.completed)
	value = codec.AppendBool(codec.AppendUvarint(value, uint64(max(state.started.Unix(), 0))), state.isRunning)
	state.updateAge(s.Server.Now().Uptime)
	err := s.putRecord(scrubRecord, codec.AppendString(value, state.cursor))
	if err == nil {
		err = s.putRecord(scrubAgeRecord, codec.AppendUvarint(nil, uint64(state.age)))
	}
	if err != nil {
		s.recordFailure("storing the scrub progress", err)
	}
}

// runScrubs verifies every fragment once per scrubPeriod, and whenever an operator requests it.
func (s *Service) runScrubs() {
	state, err := s.loadScrubState()
	if err != nil {
		s.recordFailure("loading the scrub progress", err)
	}
	if state.started.IsZero() {
		state.started = time.Now()
	}
	s.metrics.scrubGeneration.Store(state.completed)
	s.saveScrubState(&state)
	for delay, saved := time.Duration(0), time.Now(); s.waitFor(s.scrubDue, delay); {
		state.startIfDue(s.Control.GetSettings().ScrubGeneration, s.Server.Now().Uptime)
		if !state.isRunning {
			delay = scrubAgeSaveInterval - time.Since(saved)
			if delay <= 0 {
				saved = time.Now()
				s.saveScrubState(&state)
			}
			continue
		}
		switch err := s.scrubStore(&state); {
		case err == nil:
			state.completed, state.isRunning, state.cursor, delay = state.generation, false, "", 0
			s.saveScrubState(&state)
			s.metrics.scrubGeneration.Store(state.completed)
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
	task, saved := background.Task{Class: background.ClassScrub}, time.Now()
	if state.generation == state.completed {
		task.Class = background.ClassPeriodicScrub
	}
	grant, err := s.scheduler.Acquire(s.ctx, task)
	if err != nil {
		return err
	}
	defer grant.Release()
	s.metrics.scrubProgressBytes.Store(0)
	s.metrics.isScrubbing.Store(true)
	defer s.metrics.isScrubbing.Store(false)
	return s.store.Scrub(s.ctx, engine.ScrubOptions{
		Start: state.cursor,
		Pace: func(cursor string, byteCount int) error {
			s.metrics.scrubbedBytes.Add(int64(byteCount))
			s.metrics.scrubProgressBytes.Add(int64(byteCount))
			state.cursor = cursor
			if time.Since(saved) > scrubSaveInterval {
				saved = time.Now()
				s.saveScrubState(state)
			}
			if s.Control.GetSettings().ScrubGeneration != state.generation {
				return errScrubRequested
			}
			if err := grant.ChargeBytes(s.ctx, byteCount+requestCost); err != nil || grant.GetDuration() < scrubTaskDuration {
				return err
			}
			s.refreshSlowdown()
			return grant.Renew(s.ctx)
		},
	})
}
