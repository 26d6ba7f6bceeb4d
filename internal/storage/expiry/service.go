// Package expiry deletes the objects that the lifecycle rules of their buckets have expired. Each storage
// server scans its own index, for the partitions that it owns. A scan only proposes: the deletion is
// conditional on the state that it has seen and needs a removal.Permit, so neither stale states nor several owners do harm.
// docs/design/lifecycle.md gives the reasons.
package expiry

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/control/catalog"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

// retryDelay follows a failed turn.
const retryDelay = 5 * time.Second

// Catalog is the part of client.Client that a Service uses.
type Catalog interface {
	WatchLifecycles(ctx context.Context, announce func(bucketName string))
	ReadCurrentBucket(ctx context.Context, name string) (*catalog.Bucket, error)
}

// Cluster is the other storage servers. Each call ends by its own deadline.
type Cluster interface {
	// ReadClock returns a time that the clocks of most servers of key have reached.
	ReadClock(key string) (time.Time, error)
	// FindOwnedPartitions returns, by partition, whether this server is the first voter from a slot that
	// depends on the partition and on rotation.
	FindOwnedPartitions(rotation int64) []bool
	// DeleteUnchanged deletes key if its current state is expected and permit allows it. ended is change.Condition.EndedUpdates.
	DeleteUnchanged(key string, expected protocol.StateID, ended *change.ReservedUpdates, permit protocol.Client) (isDeleted bool, _ error)
}

// Config configures a Service. All fields are required.
type Config struct {
	Store     *engine.Store
	Scheduler *background.Scheduler
	Catalog   Catalog
	Cluster   Cluster
	Logger    *slog.Logger
}

// Service is the expiry of one storage server during one boot. It is a prometheus.Collector.
type Service struct {
	Config
	// AuditLogger, if set before Run, gets a line for each deletion.
	AuditLogger *slog.Logger
	metrics     metrics

	// mutex guards announced.
	mutex     sync.Mutex
	announced map[string]bool
	wakeup    chan struct{}

	// The other fields belong to Run.
	scans        map[string]*bucketScan
	owned        []bool
	ownedUpdated time.Time
	cursors      cursorTable
}

// NewService returns a Service that is ready for Run.
func NewService(config Config) *Service {
	return &Service{
		Config: config, AuditLogger: slog.New(slog.DiscardHandler), metrics: metrics{failureLog: rate.Sometimes{Interval: time.Minute}},
		announced: map[string]bool{}, wakeup: make(chan struct{}, 1), scans: map[string]*bucketScan{},
	}
}

// Run returns when ctx has ended and the store is no longer used. Without rules it only waits.
func (s *Service) Run(ctx context.Context) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() { s.Catalog.WatchLifecycles(ctx, s.announceBucket) })
	if err := s.cursors.load(s.Store); err != nil {
		s.recordFailure("loading the expiry cursors", err)
	}
	for ctx.Err() == nil {
		var due <-chan time.Time
		scan := s.findNextScan()
		if scan != nil {
			due = time.After(time.Until(scan.nextTurn))
		}
		select {
		case <-ctx.Done():
		case <-s.wakeup:
		case <-due:
			s.runTurn(ctx, scan)
		}
	}
	s.saveCursors()
}

func (s *Service) announceBucket(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.announced[name] = true
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// findNextScan returns the scan with the earliest turn, or nil. Running scans therefore alternate.
func (s *Service) findNextScan() (next *bucketScan) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name := range s.announced {
		if s.scans[name] == nil {
			s.scans[name] = &bucketScan{name: name, completed: time.Now()}
		}
		s.scans[name].nextTurn, s.scans[name].ruleReader = time.Now(), s.newRuleReader(name)
	}
	clear(s.announced)
	var oldestCompletion *time.Time
	for _, scan := range s.scans {
		if next == nil || scan.nextTurn.Before(next.nextTurn) {
			next = scan
		}
		if oldestCompletion == nil || scan.completed.Before(*oldestCompletion) {
			oldestCompletion = new(scan.completed)
		}
	}
	s.metrics.oldestCompletion.Store(oldestCompletion)
	return next
}

func (s *Service) runTurn(ctx context.Context, scan *bucketScan) {
	switch err := s.advanceScan(ctx, scan); {
	case errors.Is(err, errNoRules):
		delete(s.scans, scan.name)
		s.cursors.set(scan.name, "")
	case err != nil && ctx.Err() == nil:
		s.recordFailure("expiry in bucket "+scan.name, err)
		scan.nextTurn = time.Now().Add(retryDelay)
	}
	if s.cursors.isSaveDue() {
		s.saveCursors()
	}
}

// saveCursors tolerates a failure, which only makes the next boot repeat a part of a pass.
func (s *Service) saveCursors() {
	if err := s.cursors.save(s.Store); err != nil {
		s.recordFailure("storing the expiry cursors", err)
	}
}
