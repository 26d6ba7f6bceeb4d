package main

import (
	"encoding/binary"
	"log"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"ecstore/internal/base/security"
	"ecstore/internal/rpc"
)

const (
	workerCount   = 2000
	minFanOut     = 5
	maxFanOut     = 14
	writeQuorum   = 11
	largeFraction = 0.15
	largeSize     = 2560
)

// client is the state that the workers of one process share.
type client struct {
	workload
	peers        []*rpc.Peer
	replyCount   atomic.Int64
	failureCount atomic.Int64

	mutex       sync.Mutex
	readLatency *hdrhistogram.Histogram
}

// worker runs one fan-out at a time and waits for its quorum.
type worker struct {
	client  *client
	request message
	done    chan struct{}

	mutex        sync.Mutex
	sequence     uint32
	missingCount int
}

func runClient(w workload, credentials *security.Credentials) (report, error) {
	transport := rpc.NewClient(rpc.ClientConfig{Name: "benchmark", Credentials: credentials})
	c := &client{workload: w, readLatency: newHistogram()}
	for id, address := range w.Addresses {
		c.peers = append(c.peers, transport.GetPeer(uint32(id), address))
	}
	generatorCPUTime := make(chan time.Duration, 1)
	if w.Concurrency > 0 {
		c.startClosedLoops()
		generatorCPUTime <- 0
	} else {
		go func() { generatorCPUTime <- c.generateArrivals() }()
	}
	time.Sleep(time.Until(w.StartTime))
	c.replyCount.Store(0)
	result := report{CPUTime: measureCPUTime(w), ReplyCount: c.replyCount.Load(), FailureCount: c.failureCount.Load()}
	result.CPUTime -= <-generatorCPUTime
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result.ReadLatency = c.readLatency.Export()
	return result, nil
}

func (c *client) newWorker() *worker { return &worker{client: c, done: make(chan struct{}, 1)} }

func (c *client) startClosedLoops() {
	for range c.Concurrency {
		go func() {
			for w := c.newWorker(); ; {
				w.runOperation(time.Now())
			}
		}()
	}
}

// generateArrivals runs a Poisson process and returns its own CPU time. It
// spins, because sleeping would group arrivals and give the transport batches
// that real traffic does not have.
func (c *client) generateArrivals() time.Duration {
	arrivals := make(chan time.Time, 1<<16)
	for range workerCount {
		go func() {
			w := c.newWorker()
			for arrival := range arrivals {
				w.runOperation(arrival)
			}
		}()
	}
	runtime.LockOSThread()
	meanFanOut := c.WriteFraction*maxFanOut + (1-c.WriteFraction)*(minFanOut+maxFanOut)/2
	meanInterval := float64(time.Second) * meanFanOut * float64(c.ClientCount) / c.Rate
	next := time.Now()
	generateUntil := func(end time.Time) {
		for now := time.Now(); now.Before(end); now = time.Now() {
			if now.After(next) {
				arrivals <- next
				next = next.Add(time.Duration(rand.ExpFloat64() * meanInterval))
			}
		}
	}
	generateUntil(c.StartTime)
	before := getCPUTime(syscall.RUSAGE_THREAD)
	generateUntil(c.StartTime.Add(c.Duration))
	return getCPUTime(syscall.RUSAGE_THREAD) - before
}

func (w *worker) runOperation(arrival time.Time) {
	c := w.client
	isWrite := rand.Float64() < c.WriteFraction
	fanOut := minFanOut + rand.IntN(maxFanOut-minFanOut+1)
	quorum := fanOut
	if isWrite {
		fanOut, quorum = maxFanOut, writeQuorum
	}
	w.mutex.Lock()
	w.sequence++
	w.missingCount = quorum
	w.mutex.Unlock()
	lane := w.prepareRequest(isWrite)
	firstIndex := rand.IntN(len(c.peers))
	for index := range fanOut {
		if err := c.peers[(firstIndex+index)%len(c.peers)].Call(lane, &w.request, w, w.sequence); err != nil {
			w.Receive(w.sequence, nil, err)
		}
	}
	<-w.done
	if !isWrite && arrival.After(c.StartTime) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.readLatency.RecordValue(time.Since(arrival).Microseconds())
	}
}

// prepareRequest puts a large payload in the request of a write or the reply of a read.
func (w *worker) prepareRequest(isWrite bool) rpc.Lane {
	lane, dataSize, controlSize := rpc.LaneInteractive, 100+rand.IntN(200), 100+rand.IntN(200)
	if w.client.BulkSize > 0 {
		lane, dataSize = rpc.LaneBulk, w.client.BulkSize
	} else if rand.Float64() < largeFraction {
		dataSize = largeSize
	}
	w.request = message{sequence: w.sequence, size: controlSize, replySize: dataSize, isWrite: isWrite}
	if isWrite {
		w.request.size, w.request.replySize = dataSize, controlSize
	}
	return lane
}

func (w *worker) Receive(token uint32, payload []byte, err error) {
	if err != nil {
		w.client.failureCount.Add(1)
	} else if sequence := binary.LittleEndian.Uint32(payload); sequence != token {
		log.Fatalf("reply has sequence=%d, expected %d", sequence, token)
	} else {
		w.client.replyCount.Add(1)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if token == w.sequence {
		if w.missingCount--; w.missingCount == 0 {
			w.done <- struct{}{}
		}
	}
}
