package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/spf13/cobra"

	"ecstore/internal/base/heap"
	"ecstore/internal/control/client"
	"ecstore/internal/rpc"
	"ecstore/internal/tools/clusterfile"
)

// A failed disk starts again after a delay that doubles with each failure within maxRestartDelay of its start.
const (
	minRestartDelay = 2 * time.Second
	maxRestartDelay = time.Minute
)

// storageHost runs the storage servers of several disks, which share only the heap and the connections.
type storageHost struct {
	// shared holds the flags and the credentials that all disks have in common.
	shared    process
	flags     storageFlags
	disksFile string

	transport   *rpc.Host
	peerClients peerClients
	running     map[clusterfile.Disk]runningDisk
	diskCount   atomic.Int64
	barrier     startBarrier
	tasks       sync.WaitGroup
}

type runningDisk struct {
	stop context.CancelFunc
	// restartRequests ends the delay after a failure.
	restartRequests chan struct{}
}

func newStorageHostCommand() *cobra.Command {
	h := &storageHost{running: map[clusterfile.Disk]runningDisk{}}
	command := &cobra.Command{Use: "storage-host", Short: "Run the storage servers of all disks of a machine in one process", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return h.serveDisks(command.Context()) }
	h.shared.addCommonFlags(command)
	h.shared.addDataPathFlags(command)
	h.flags.addFlags(command)
	command.Flags().StringVar(&h.disksFile, "disks-file", "", "JSON array of each disk's name, directory, address, admin_address and optional flash_directory, reloaded on SIGHUP")
	markFlagsRequired(command, "disks-file")
	return command
}

func (h *storageHost) serveDisks(ctx context.Context) error {
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	if err := h.shared.prepareProcess(); err != nil {
		return err
	}
	disks, err := readDisksFile(h.disksFile)
	if err != nil {
		return err
	}
	isHeapLimited := h.flags.configureHeap(len(disks))
	configureStorageRuntime(ctx)
	if h.shared.controlHost, err = client.ConnectHost(h.shared.getControlAccess()); err != nil {
		return err
	}
	defer h.shared.controlHost.Close()
	h.transport = rpc.NewHost()
	defer h.transport.Close()
	defer h.peerClients.closeClients()
	defer h.tasks.Wait()
	for {
		h.applyDisks(ctx, disks)
		select {
		case <-reloads:
		case <-ctx.Done():
			return nil
		}
		if reloaded, err := readDisksFile(h.disksFile); err != nil {
			slog.Error("keeping the previous disks", "error", err)
		} else {
			disks = reloaded
			if isHeapLimited {
				heap.SetLimit(h.flags.getHeapLimit(len(disks)))
			}
		}
	}
}

// applyDisks does not wait for a disk to stop, because a stalled one may never do so.
func (h *storageHost) applyDisks(ctx context.Context, disks []clusterfile.Disk) {
	h.diskCount.Store(int64(len(disks)))
	for disk, running := range h.running {
		if !slices.Contains(disks, disk) {
			running.stop()
			delete(h.running, disk)
		}
	}
	for _, disk := range disks {
		if running, isRunning := h.running[disk]; isRunning {
			select {
			case running.restartRequests <- struct{}{}:
			default:
			}
			continue
		}
		ctx, stop := context.WithCancel(ctx)
		running := runningDisk{stop, make(chan struct{}, 1)}
		h.running[disk] = running
		h.tasks.Go(func() { h.superviseDisk(ctx, disk, running.restartRequests) })
	}
}

func (h *storageHost) superviseDisk(ctx context.Context, disk clusterfile.Disk, restartRequests <-chan struct{}) {
	logger := slog.With("process", disk.Name)
	defer logger.Info("stopped")
	delays := backoff.ExponentialBackOff{InitialInterval: minRestartDelay, MaxInterval: maxRestartDelay, Multiplier: 2}
	for ctx.Err() == nil {
		startTime := time.Now()
		err := h.serveDisk(ctx, disk, logger)
		if ctx.Err() != nil {
			return
		}
		if time.Since(startTime) > maxRestartDelay {
			delays.Reset()
		}
		delay := delays.NextBackOff()
		logger.Error("the disk has stopped", "error", err, "restart_delay", delay)
		select {
		case <-time.After(delay):
		case <-restartRequests:
		case <-ctx.Done():
		}
	}
}

func (h *storageHost) serveDisk(ctx context.Context, disk clusterfile.Disk, logger *slog.Logger) error {
	// The directory must exist, so that an unmounted disk is not replaced by an empty one on another file system.
	directory, err := os.Open(disk.Directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	// The POSIX lock of fsutil.LockDirectory excludes only other processes.
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("directory %s is in use by another server: %w", disk.Directory, err)
	}
	waitForOthers, withdraw := h.barrier.addDisk()
	defer withdraw()
	p := &process{
		beforeListen: waitForOthers, peerClients: &h.peerClients,
		name: disk.Name, directory: disk.Directory, listenAddress: disk.Address, adminAddress: disk.AdminAddress, logger: logger,
		credentials: h.shared.credentials, controlHost: h.shared.controlHost, faultFile: cmp.Or(disk.FaultFile, h.shared.faultFile),
	}
	return p.serveDirectory(ctx, withDataPath(false, func(ctx context.Context, p *process) error {
		return h.flags.serveStorage(ctx, p, disk.FlashDirectory, h.transport, int(h.diskCount.Load()))
	}))
}
