package httpserver

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// suspendedEcho suspends its request suspensionCount more times, and then answers it. resume must lead to Exchange.Resume.
type suspendedEcho struct {
	exchange        *Exchange
	suspensionCount int
	resume          func(*Exchange)
}

func (s *suspendedEcho) ContinueRequest() {
	if s.suspensionCount == 0 {
		handleTestRequest(s.exchange)
		return
	}
	s.suspensionCount--
	s.resume(s.exchange)
	s.exchange.Suspend(s)
}

func TestPipelinedRequestsContinueInOrderWheneverTheyAreResumed(t *testing.T) {
	for name, resume := range map[string]func(*Exchange){
		"before the handler returns": (*Exchange).Resume,
		"concurrently":               func(e *Exchange) { go e.Resume() },
	} {
		_, connect := startServer(t, Config{IdleTimeout: time.Hour, Handler: func(e *Exchange) {
			(&suspendedEcho{e, 3, resume}).ContinueRequest()
		}})
		var group errgroup.Group
		for seed := range uint64(8) {
			stream := connect(seed)
			group.Go(func() (err error) {
				for step := 0; step < 100 && err == nil; step++ {
					err = exchangeBodies(stream, "a", "", "c")
				}
				return err
			})
		}
		require.NoError(t, group.Wait(), name)
	}
}

func TestSuspendedRequestsHoldNoGoroutines(t *testing.T) {
	const connectionCount = 200
	suspended := make(chan *Exchange, connectionCount)
	server, connect := startServer(t, Config{IdleTimeout: time.Hour, Handler: func(e *Exchange) {
		(&suspendedEcho{e, 1, func(e *Exchange) { suspended <- e }}).ContinueRequest()
	}})
	var clients sync.WaitGroup
	initialCount := runtime.NumGoroutine()
	for seed := range uint64(connectionCount) {
		stream := connect(seed)
		clients.Go(func() { assert.NoError(t, exchangeBodies(stream, "")) })
	}
	require.Eventually(t, func() bool {
		server.workers.endUnusedWorkers()
		return len(suspended) == connectionCount && runtime.NumGoroutine() < initialCount+connectionCount+connectionCount/10
	}, time.Minute, time.Millisecond)
	for range connectionCount {
		(<-suspended).Resume()
	}
	clients.Wait()
}
