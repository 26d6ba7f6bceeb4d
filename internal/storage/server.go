// Package storage is the storage server: it answers RPC messages from a store. Every decision comes
// from package protocol, and package repair decides the content of the partition views.
//
// A message is handled by its connection's reader as far as that needs no I/O. Changes continue in the
// store's group commit, and reads of the disk in the worker pool. The readers and the group commit may
// share an event loop, so neither may wait for the other or for the disk.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"ecstore/internal/base/fault"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine"
)

// Config configures a Server.
type Config struct {
	Identity Identity
	// PartitionCount is that of the cluster map.
	PartitionCount int
	// Store configures the store. Open sets its Boot, and its InjectFault and GetSyncDelay if Faults is not nil.
	Store  engine.Options
	Faults *fault.Injector
	// GetWallTime defaults to Faults.Now.
	GetWallTime func() time.Time
}

// Server is an rpc.Handler. It holds no partition until PublishPartition gives it one.
type Server struct {
	store       *engine.Store
	boot        protocol.BootID
	started     time.Time
	getWallTime func() time.Time

	partitions   partitionTable
	isRebuilding atomic.Bool
	joins        joinQueue
	// admission is held shared from the admission of a change until the store has ordered it, and
	// exclusively to publish a view or to begin a barrier.
	admission    sync.RWMutex
	committed    committedBatch
	reservations protocol.ReservationLog
	arrivals     *protocol.ArrivalTable
	tags         tagKeeper

	workers         *workerPool
	hardDiskWorkers *workerPool
	streams         *streamTable
	verifications   verificationTable
	handlers        [256]atomic.Pointer[rpc.Handler]
	copies          copyKeeper
	metrics         metrics
	logger          *slog.Logger
	logLimiter      rate.Sometimes
}

const laneCount = rpc.LaneRepair + 1

// arrivalBucketCount takes 512 KiB. With 1,000 changes between two requests of a connection, 1.5% of the changes collide.
const arrivalBucketCount = 1 << 16

// Open opens the store, begins a new boot, and refuses a directory with another identity.
func Open(config Config) (*Server, error) {
	s := &Server{boot: protocol.BootID(rand.Uint64() | 1), started: time.Now(), logLimiter: rate.Sometimes{Interval: time.Second}}
	s.logger = cmp.Or(config.Store.Logger, slog.Default())
	s.arrivals = protocol.NewArrivalTable(arrivalBucketCount)
	s.committed.server, s.committed.replies = s, &s.committed.storage
	s.getWallTime = config.GetWallTime
	if s.getWallTime == nil {
		s.getWallTime = config.Faults.Now
	}
	config.Store.Boot, config.Store.PartitionCount = s.boot, config.PartitionCount
	if config.Faults != nil {
		config.Store.InjectFault = func(operation engine.FileOperation) error { return injectFileFault(config.Faults, operation) }
		config.Store.GetSyncDelay = config.Faults.GetSyncDelay
	}
	var err error
	if s.store, err = engine.Open(config.Store); err != nil {
		return nil, err
	}
	if err := cmp.Or(claimStore(s.store, config.Identity), s.tags.loadCeiling(s.store)); err != nil {
		return nil, errors.Join(fmt.Errorf("directory %s: %w", config.Store.Directory, err), s.store.Close())
	}
	s.partitions.initialize(config.PartitionCount)
	s.workers = newWorkerPool(maxWorkerCount, getWorkerLimits(), queuePolicy)
	s.hardDiskWorkers = newWorkerPool(maxHardDiskWorkerCount, getWorkerLimits(), queuePolicy)
	s.streams = newStreamTable(maxStreamCount, wire.StreamIdleTimeout)
	s.verifications.entries = make(map[verificationID]*verification)
	s.startCopyKeeper()
	return s, nil
}

func injectFileFault(faults *fault.Injector, operation engine.FileOperation) error {
	switch {
	case operation == engine.FileWrite && faults.IsDiskFull():
		return syscall.ENOSPC
	case operation == engine.FileSync && faults.HasSyncError():
		return syscall.EIO
	}
	return nil
}

// Close waits for running work and closes the store. The rpc.Server must have been closed.
func (s *Server) Close() error {
	s.copies.stop()
	s.joins.releases.Wait()
	s.workers.close()
	s.hardDiskWorkers.close()
	s.streams.closeAll()
	s.closeTagReservations()
	return s.store.Close()
}

// GetLogger returns the logger of the store, which names the server.
func (s *Server) GetLogger() *slog.Logger { return s.logger }

// GetStore returns the server's store.
func (s *Server) GetStore() *engine.Store { return s.store }

// Now reads the server's clock.
func (s *Server) Now() protocol.Instant {
	return protocol.Instant{Boot: s.boot, Uptime: time.Since(s.started)}
}

// RegisterHandler routes a message type from wire.FirstRepairMessage on to handler, which gets the
// whole payload, and may block its connection.
func (s *Server) RegisterHandler(messageType wire.MessageType, handler rpc.Handler) {
	if messageType < wire.FirstRepairMessage || !s.handlers[messageType].CompareAndSwap(nil, &handler) {
		panic(fmt.Sprintf("storage: message_type=%d is reserved or already has a handler", messageType))
	}
}

// handleOtherMessage takes any message but a wire.MessageRequest.
func (s *Server) handleOtherMessage(call rpc.Call, payload []byte, replies *rpc.ReplyBatch) {
	var err error
	switch messageType := wire.GetMessageType(payload); messageType {
	case wire.MessagePing:
		sendReply(replies, call, (*pingEncoder)(s))
	case wire.MessageStreamWindow:
		err = s.handleStreamWindow(call, payload)
	case wire.MessageStreamClose:
		err = s.handleStreamClose(payload)
	case wire.MessageList:
		err = s.handleList(call, payload)
	default:
		if handler := s.handlers[messageType].Load(); handler != nil {
			replies.RunBlocking(func() { (*handler).Handle(call, payload) })
		} else {
			err = fmt.Errorf("message_type=%d is unknown", messageType)
		}
	}
	if err != nil {
		s.rejectMessage(call, err)
	}
}

func (s *Server) rejectMessage(call rpc.Call, cause error) {
	s.logWarning("rejected a message from "+call.ClientName(), "", cause)
	// A caller that expects another type of reply fails to decode this one, which ends its call too.
	call.Reply(rpc.Bytes(wire.AppendReply(nil, &protocol.Reply{Status: protocol.StatusFailed, Clock: s.Now()})))
}

// pingEncoder is a Server as the encoder of its ping replies.
type pingEncoder Server

// AppendTo implements rpc.Encoder.
func (p *pingEncoder) AppendTo(destination []byte) []byte {
	held, voting := p.partitions.getCounts()
	return wire.AppendPingReply(destination, wire.PingReply{Clock: (*Server)(p).Now(), IsVoter: voting == held, IsRebuilding: p.isRebuilding.Load()})
}

// SetRebuilding sets wire.PingReply.IsRebuilding.
func (s *Server) SetRebuilding(isRebuilding bool) {
	s.isRebuilding.Store(isRebuilding)
}

// classifyError converts an error of the store to a status.
func (s *Server) classifyError(key string, err error) protocol.Status {
	switch {
	case err == nil:
		return protocol.StatusOK
	case errors.Is(err, engine.ErrOverloaded), errors.Is(err, errTooManyStreams):
		return protocol.StatusOverloaded
	}
	s.logWarning("request failed", key, err)
	if errors.Is(err, engine.ErrNoSpace) {
		return protocol.StatusNoSpace
	}
	return protocol.StatusFailed
}

// logWarning writes at most one line a second, because a failed disk fails every request.
func (s *Server) logWarning(message, key string, err error) {
	s.logLimiter.Do(func() { s.logger.Warn(message, "key", key, "error", err) })
}
