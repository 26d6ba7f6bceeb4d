package group

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"time"

	"ecstore/internal/tools/bench/history"
)

const (
	joinPhase   = "join"
	finishPhase = "finish"
)

// Leader is the service of generator 0. Its exported methods follow the conventions of net/rpc.
type Leader struct {
	// ctx ends when any member disconnects.
	ctx      context.Context
	count    int
	log      *history.Log
	plan     Plan
	settings string
	listener net.Listener

	mutex    sync.Mutex
	joined   map[int]bool
	barriers map[string]*barrier
	results  []Result
}

type barrier struct {
	arrivalCount int
	opened       chan struct{}
}

func startLeader(ctx context.Context, config Config, settings string, log *history.Log, plan Plan) (*Leader, error) {
	listener, err := net.Listen("tcp", config.LeaderAddress)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	membersCtx, cancel := context.WithCancelCause(ctx)
	l := &Leader{
		ctx: membersCtx, count: config.Count, log: log, plan: plan, settings: settings, listener: listener,
		joined: map[int]bool{}, barriers: map[string]*barrier{},
	}
	server := rpc.NewServer()
	err = server.Register(l)
	go func() {
		for {
			connection, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				cancel(err)
				return
			}
			context.AfterFunc(ctx, func() { connection.Close() })
			go func() {
				reader := &watchedConnection{Conn: connection, reportError: func(err error) {
					cancel(fmt.Errorf("the generator at %s disconnected: %w", connection.RemoteAddr(), err))
				}}
				server.ServeConn(reader)
			}()
		}
	}()
	return l, err
}

// watchedConnection reports a failed read at once. rpc.Server.ServeConn first waits for the calls in progress.
type watchedConnection struct {
	net.Conn
	reportError func(error)
}

func (c *watchedConnection) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	if err != nil {
		c.reportError(err)
	}
	return count, err
}

// JoinRequest holds the arguments of Join that the leader checks.
type JoinRequest struct {
	Config   Config
	Settings string
}

// Join returns the plan once all generators have joined. The leader then stops listening, so a generator
// of a later run waits for its own leader.
func (l *Leader) Join(request JoinRequest, plan *Plan) error {
	config := request.Config
	if request.Settings != l.settings {
		return fmt.Errorf("generator %d has %s, but generator 0 has %s", config.Index, request.Settings, l.settings)
	}
	l.mutex.Lock()
	isRepeated := l.joined[config.Index]
	l.joined[config.Index] = true
	l.mutex.Unlock()
	if isRepeated || config.Count != l.count {
		return fmt.Errorf("generator_index=%d is in use, or generator_count=%d is not %d", config.Index, config.Count, l.count)
	}
	*plan = l.plan
	ctx, cancel := context.WithTimeoutCause(l.ctx, joinTimeout, fmt.Errorf("fewer than %d generators joined within %s", l.count, joinTimeout))
	defer cancel()
	defer l.listener.Close()
	return l.waitAtBarrier(ctx, joinPhase)
}

// WaitForEnd passes the last barrier, and returns when the leader's run has ended.
func (l *Leader) WaitForEnd(_ int, _ *int) error {
	err := l.waitAtBarrier(l.ctx, finishPhase)
	<-l.ctx.Done()
	return err
}

// ReadClock returns the time on the clock of the merged history.
func (l *Leader) ReadClock(_ int, now *time.Duration) error {
	*now = l.log.Now()
	return nil
}

// WaitForAll implements Member.WaitForAll.
func (l *Leader) WaitForAll(phase string, _ *int) error { return l.waitAtBarrier(l.ctx, phase) }

func (l *Leader) waitAtBarrier(ctx context.Context, phase string) error {
	l.mutex.Lock()
	if l.barriers[phase] == nil {
		l.barriers[phase] = &barrier{opened: make(chan struct{})}
	}
	b := l.barriers[phase]
	b.arrivalCount++
	if b.arrivalCount == l.count {
		close(b.opened)
	}
	l.mutex.Unlock()
	select {
	case <-b.opened:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if b.arrivalCount < l.count {
		return context.Cause(ctx)
	}
	return nil
}

// Submit stores the result of a member.
func (l *Leader) Submit(result Result, _ *int) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.results = append(l.results, result)
	return nil
}
