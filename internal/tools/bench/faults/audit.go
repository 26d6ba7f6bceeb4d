package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/inspect"
)

const (
	// maxDiskRatio bounds the disk use of an idle cluster, relative to the coded size of its objects.
	maxDiskRatio = 1.3
	// maxHardDiskRatio replaces it for the hard disk beside a flash directory, which keeps 50% of garbage instead of 10%.
	maxHardDiskRatio = 1.7
	// maxObjectOverheadBytes is the alternative bound for small objects, beyond their coded size. Each of the
	// 14 servers keeps a key state and a record header per object, whatever its size.
	maxObjectOverheadBytes = 6500
	auditConcurrency       = 64
	auditRetryInterval     = time.Second
	maxIncompleteSamples   = 3
	// statBlockBytes is the unit of Stat_t.Blocks.
	statBlockBytes = 512
)

// Audit is what the servers hold after a run, by their replies and their files.
type Audit struct {
	// CompleteKeyCount counts the objects with 14 fragments on 14 servers and no surplus fragment.
	CompleteKeyCount   int               `json:"complete_key_count"`
	AbsentKeyCount     int               `json:"absent_key_count"`
	IncompleteKeyCount int               `json:"incomplete_key_count"`
	IncompleteSamples  []*inspect.Report `json:"incomplete_samples,omitempty"`
	// CodedBytes is the size of the complete objects times 14/10, or 23/10 for those that can have a whole copy.
	CodedBytes int64 `json:"coded_bytes"`
	// DiskBytes is the space allocated to the storage servers' directories.
	DiskBytes int64   `json:"disk_bytes"`
	Seconds   float64 `json:"seconds"`
	// hardDiskBytes is the part of DiskBytes that servers with a flash directory have outside of it.
	hardDiskBytes int64
	// Error is empty if and only if the audit passed.
	Error string `json:"error,omitempty"`
}

// AuditCluster waits for at most timeout until every key of dataset is complete or absent, and
// the disk use is within maxDiskRatio or maxObjectOverheadBytes.
func AuditCluster(ctx context.Context, clusterPath string, dataset *workload.Dataset, timeout time.Duration) *Audit {
	audit, start := new(Audit), time.Now()
	if err := audit.awaitConvergence(ctx, clusterPath, dataset, start.Add(timeout)); err != nil {
		audit.Error = err.Error()
	}
	audit.Seconds = time.Since(start).Seconds()
	return audit
}

func (a *Audit) awaitConvergence(ctx context.Context, clusterPath string, dataset *workload.Dataset, deadline time.Time) error {
	cluster, err := clusterfile.Read(clusterPath)
	if err != nil {
		return err
	}
	servers := cluster.FilterByRole(clusterfile.RoleStorage)
	formatStoreKey, err := resolveStoreKeys(ctx, servers[0], dataset)
	if err != nil {
		return err
	}
	keys := make([]string, dataset.CountKeys())
	for index := range keys {
		keys[index] = formatStoreKey(uint32(index))
	}
	for {
		if keys, err = a.inspectKeys(ctx, servers[0], keys); err != nil {
			return err
		}
		if a.DiskBytes, a.hardDiskBytes, err = measureDiskUse(servers); err != nil {
			return err
		}
		err = a.checkLimits()
		if err == nil || time.Now().After(deadline) || !interruptible.Sleep(ctx, auditRetryInterval) {
			return err
		}
	}
}

func (a *Audit) checkLimits() error {
	if a.IncompleteKeyCount > 0 {
		return fmt.Errorf("%d keys are neither complete nor absent, such as %q", a.IncompleteKeyCount, a.IncompleteSamples[0].Key)
	}
	// Each tier is held to its own ratio, so that the garbage allowed on the hard disks hides no leak on flash.
	maxRatio := maxDiskRatio + (1-maxDiskRatio/maxHardDiskRatio)*float64(a.hardDiskBytes)/float64(max(a.CodedBytes, 1))
	if float64(a.DiskBytes) > maxRatio*float64(a.CodedBytes) && a.DiskBytes-a.CodedBytes > maxObjectOverheadBytes*int64(a.CompleteKeyCount) {
		return fmt.Errorf("disk_bytes=%d exceeds %.3g times coded_bytes=%d, and coded_bytes plus %d bytes for each of %d objects",
			a.DiskBytes, maxRatio, a.CodedBytes, maxObjectOverheadBytes, a.CompleteKeyCount)
	}
	return nil
}

// inspectKeys counts the complete and absent ones among keys, and returns the others.
func (a *Audit) inspectKeys(ctx context.Context, server *clusterfile.Process, keys []string) (incomplete []string, err error) {
	clusterMap, err := readMap(ctx, server)
	if err != nil {
		return nil, err
	}
	credentials, err := loadCredentials(server)
	if err != nil {
		return nil, err
	}
	client := rpc.NewClient(rpc.ClientConfig{ClusterID: clusterMap.ClusterID, Name: "audit", Credentials: credentials})
	defer client.Close()
	a.IncompleteSamples = nil
	for batch := range slices.Chunk(keys, auditConcurrency) {
		reports := make([]*inspect.Report, len(batch))
		var group sync.WaitGroup
		for index, key := range batch {
			group.Go(func() { reports[index] = inspect.InspectKey(ctx, client, clusterMap, key) })
		}
		group.Wait()
		for _, report := range reports {
			if !a.countConvergedKey(report) {
				incomplete = append(incomplete, report.Key)
			}
		}
	}
	a.IncompleteKeyCount = len(incomplete)
	return incomplete, nil
}

// countConvergedKey returns false for a key that is neither complete nor absent.
func (a *Audit) countConvergedKey(report *inspect.Report) bool {
	switch {
	case report.IsComplete():
		a.CompleteKeyCount++
		size, fragmentCount := report.Slots[0].Marker.Size, int64(protocol.SlotCount)
		if size <= protocol.MaxCopySize {
			fragmentCount += protocol.DataFragmentCount - 1
		}
		a.CodedBytes += size * fragmentCount / protocol.DataFragmentCount
	case report.IsAbsent():
		a.AbsentKeyCount++
	default:
		if len(a.IncompleteSamples) < maxIncompleteSamples {
			a.IncompleteSamples = append(a.IncompleteSamples, report)
		}
		return false
	}
	return true
}

func measureDiskUse(processes []*clusterfile.Process) (diskBytes, hardDiskBytes int64, err error) {
	for _, process := range processes {
		byteCount, walkErr := measureDirectory(process.DataDirectory)
		diskBytes, err = diskBytes+byteCount, errors.Join(err, walkErr)
		for _, server := range process.ListServers() {
			if server.FlashDirectory != "" {
				byteCount, walkErr = measureDirectory(filepath.Join(server.Directory, "store"))
				hardDiskBytes, err = hardDiskBytes+byteCount, errors.Join(err, walkErr)
			}
		}
	}
	return diskBytes, hardDiskBytes, err
}

func measureDirectory(directory string) (byteCount int64, err error) {
	addFile := func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			return nil // Compaction has just deleted it.
		}
		if err == nil {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return err
	}
	err = filepath.WalkDir(directory, addFile)
	return byteCount, err
}
