package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/tools/bench/client"
	"ecstore/internal/tools/bench/eventloop"
	"ecstore/internal/tools/bench/fields"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/bench/workload"
)

// The behaviors of a SecondBucket.
const (
	behaviorMissingKeys      = "missing-keys"
	behaviorUploads          = "uploads"
	behaviorListings         = "listings"
	behaviorStalledUploads   = "stalled-uploads"
	behaviorStalledDownloads = "stalled-downloads"
	behaviorIdle             = "idle"
)

var behaviors = []string{behaviorMissingKeys, behaviorUploads, behaviorListings, behaviorStalledUploads, behaviorStalledDownloads, behaviorIdle}

const (
	missingKeyCount    = 1 << 20
	maxConcurrentDials = 16
)

// SecondBucket describes clients of another bucket that compete with the warm-up and the measured load.
type SecondBucket struct {
	Behavior        string
	ConnectionCount int
	Size            workload.ByteCount
}

// ParseSecondBucket parses a description such as "kind=missing-keys,connections=3000".
func ParseSecondBucket(text string) (*SecondBucket, error) {
	b := &SecondBucket{ConnectionCount: 3000, Size: 16 << 20}
	err := fields.Parse(text, fields.Setters{"kind": fields.SetString(&b.Behavior), "connections": fields.SetInt(&b.ConnectionCount), "size": b.Size.Set})
	if err == nil && (!slices.Contains(behaviors, b.Behavior) || b.ConnectionCount < 1 || b.ConnectionCount > maxConnectionCount) {
		err = fmt.Errorf("kind=%q must be one of %v, and connections=%d from 1 to %d", b.Behavior, behaviors, b.ConnectionCount, maxConnectionCount)
	}
	return b, err
}

// runBeside calls action while the clients of b, which may be nil, are active.
func (b *SecondBucket) runBeside(ctx context.Context, first *Config, action func()) (*report.SecondBucket, error) {
	if b == nil {
		action()
		return nil, nil
	}
	config, size := NewDefaultConfig(), int64(b.Size)
	config.Cluster, config.Timeout, config.Workload = first.Cluster, first.Timeout, first.Workload
	config.Workload.Bucket += "-second"
	config.Workload.KeyCount, config.Workload.LargeKeyCount, config.Workload.Sizes = 1, 0, workload.Sizes{Median: size, Min: size, Max: size}
	r, err := newRunner(ctx, config)
	if err != nil {
		return nil, err
	}
	defer r.closeThreads()
	if _, err := r.preload(ctx); err != nil {
		return nil, err
	}
	r.config.Workload.KeyCount = 1 + missingKeyCount + b.ConnectionCount
	result := &report.SecondBucket{Kind: b.Behavior, ConnectionCount: b.ConnectionCount}
	if b.Behavior != behaviorMissingKeys && b.Behavior != behaviorUploads && b.Behavior != behaviorListings {
		return result, b.holdConnections(ctx, r, action)
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		result.AnswersPerSecond, result.FailuresPerSecond = b.sendFlood(ctx, r, &first.Workload.Dataset)
	}()
	action()
	cancel()
	<-done
	return result, nil
}

// sendFlood runs a closed loop without backoff until ctx ends.
func (b *SecondBucket) sendFlood(ctx context.Context, r *runner, firstDataset *workload.Dataset) (answerRate, failureRate float64) {
	var requestCount, answerCount atomic.Uint64
	start := r.log.Now()
	r.runSessions(b.ConnectionCount, func(task *eventloop.Task, session *client.Session) {
		for ctx.Err() == nil {
			err := b.sendRequest(session, requestCount.Add(1), firstDataset)
			if _, hasStatus := errors.AsType[*client.StatusError](err); err == nil {
				answerCount.Add(1)
			} else if !hasStatus {
				task.Sleep(firstRetryDelay)
			}
		}
	})
	seconds := (r.log.Now() - start).Seconds()
	return float64(answerCount.Load()) / seconds, float64(requestCount.Load()-answerCount.Load()) / seconds
}

func (b *SecondBucket) sendRequest(session *client.Session, sequence uint64, firstDataset *workload.Dataset) error {
	request := workload.Request{Kind: history.Get, Key: uint32(1 + sequence%missingKeyCount)}
	switch b.Behavior {
	case behaviorListings:
		return session.ListPage(firstDataset, rand.Uint32N(uint32(firstDataset.KeyCount)))
	case behaviorUploads:
		request = workload.Request{Kind: history.Put, Key: uint32(1 + missingKeyCount + sequence%uint64(b.ConnectionCount))}
	}
	_, err := session.Execute(request, sequence, new(history.Operation))
	return err
}

func (b *SecondBucket) holdConnections(ctx context.Context, r *runner, action func()) error {
	connections := make([]net.Conn, b.ConnectionCount)
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(maxConcurrentDials)
	for index := range connections {
		request := map[string]*workload.Request{
			behaviorStalledUploads: {Kind: history.Put, Key: uint32(1 + index)}, behaviorStalledDownloads: {Kind: history.Get},
		}[b.Behavior]
		dials.Go(func() (err error) {
			connections[index], err = r.threads[0].client.OpenStalledConnection(ctx, index, request)
			return err
		})
	}
	err := dials.Wait()
	if err == nil {
		action()
	}
	for _, connection := range connections {
		if connection != nil {
			connection.Close()
		}
	}
	return err
}
