package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"ecstore/internal/base/fsutil"
	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/tools/clusterfile"
)

const region = "us-east-1"

// Run starts the cluster from the running executable, which must be ecstore. It calls onReady once
// cluster.json is written, and stops the cluster when ctx ends.
func Run(ctx context.Context, config Config, progress io.Writer, onReady func(*clusterfile.Cluster)) (err error) {
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return err
	}
	if err := config.validate(); err != nil {
		return err
	}
	lock, err := fsutil.LockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := config.prepareStart(); err != nil {
		return err
	}
	s := &supervisor{progress: progress}
	defer func() { s.stopProcesses(config.readListedProcesses()) }()
	cluster, err := config.startCluster(ctx, s)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := clusterfile.Write(config.getClusterFilePath(), cluster); err != nil {
		return err
	}
	onReady(cluster)
	<-ctx.Done()
	return nil
}

func (c *Config) getClusterFilePath() string { return filepath.Join(c.Directory, clusterfile.FileName) }

// readListedProcesses returns the processes in cluster.json, or none if there is no valid file.
func (c *Config) readListedProcesses() []clusterfile.Process {
	cluster, err := clusterfile.Read(c.getClusterFilePath())
	if err != nil {
		return nil
	}
	return cluster.Processes
}

// prepareStart runs the checks before it writes anything, so that a refused first run does not fix
// the layout of the directory.
func (c *Config) prepareStart() error {
	if err := errors.Join(c.loadAccessKey(), checkSystemLimits(c.NodeCount)); err != nil {
		return err
	}
	processes := slices.Concat(c.describeProxies(), c.describeControls(), c.describeStorageServers(c.describeNodes(0, c.NodeCount)))
	for _, listed := range c.readListedProcesses() {
		if !slices.ContainsFunc(processes, func(process clusterfile.Process) bool { return process.ID == listed.ID }) {
			processes = append(processes, listed)
		}
	}
	if err := checkStopped(processes); err != nil {
		return err
	}
	if err := checkPorts(processes); err != nil {
		return err
	}
	// The presence of cluster.json means "ready", and faults must not outlive the run that set them.
	if err := os.Remove(c.getClusterFilePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(filepath.Join(c.Directory, faultDirectoryName)); err != nil {
		return err
	}
	return c.prepareDirectory()
}

func (c *Config) startCluster(ctx context.Context, s *supervisor) (*clusterfile.Cluster, error) {
	controls := c.describeControls()
	if err := s.startProcesses(ctx, controls); err != nil {
		return nil, err
	}
	m, err := c.ensureMap(ctx)
	if err != nil {
		return nil, err
	}
	servers, proxies := c.describeStorageServers(m.Nodes), c.describeProxies()
	for _, processes := range [][]clusterfile.Process{servers, proxies} {
		if err := s.startProcesses(ctx, processes); err != nil {
			return nil, err
		}
	}
	cluster := &clusterfile.Cluster{
		System: "ecstore", API: clusterfile.APIS3, Region: region, AccessKey: c.AccessKey.ID, SecretKey: c.AccessKey.Secret,
		Processes: slices.Concat(servers, proxies, controls),
	}
	for _, proxy := range proxies {
		cluster.Endpoints = append(cluster.Endpoints, "http://"+proxy.Address)
	}
	return cluster, nil
}

// ensureMap returns the current map, and creates the first one in a new cluster.
func (c *Config) ensureMap(ctx context.Context) (*placement.Map, error) {
	operator, err := c.newOperator()
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	m, err := operator.ReadMap(ctx)
	if errors.Is(err, control.ErrNotInitialized) {
		return operator.Initialize(ctx, c.describeNodes(0, c.NodeCount), c.getPartitionCount(), c.AccessKey)
	}
	return m, err
}

// AddNodes adds count storage servers to the running cluster in directory, and to its cluster.json.
// The launcher stops them with the others, and later runs start them again.
func AddNodes(ctx context.Context, directory string, count int) ([]clusterfile.Process, error) {
	config, err := ReadConfig(directory)
	if err != nil {
		return nil, err
	}
	if count < 1 || count > placement.MaxPartitionCount {
		return nil, fmt.Errorf("--count is %d: expected 1 to %d", count, placement.MaxPartitionCount)
	}
	if fsutil.FindLockHolder(config.Directory) == 0 {
		return nil, fmt.Errorf("`ecstore dev` is not running in %s", config.Directory)
	}
	processes, err := config.registerNodes(ctx, count)
	if err != nil {
		return nil, err
	}
	s := &supervisor{progress: io.Discard}
	err = s.startProcesses(ctx, processes)
	if err == nil {
		err = config.appendToClusterFile(processes)
	}
	if err != nil {
		s.stopProcesses(nil)
		return nil, err
	}
	return processes, nil
}

// registerNodes adds count nodes to the map and returns their processes, not yet started.
func (c *Config) registerNodes(ctx context.Context, count int) ([]clusterfile.Process, error) {
	clusterOperator, err := c.newOperator()
	if err != nil {
		return nil, err
	}
	defer clusterOperator.Close()
	m, err := clusterOperator.ReadMap(ctx)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(c.validatePortRange(len(m.Nodes)+count), checkSystemLimits(len(m.Nodes)+count)); err != nil {
		return nil, err
	}
	nodes := c.describeNodes(len(m.Nodes), count)
	processes := c.describeStorageServers(nodes)
	if err := checkPorts(processes); err != nil {
		return nil, err
	}
	_, err = clusterOperator.ChangeNodes(ctx, operator.NodeChanges{Add: nodes})
	return processes, err
}

func (c *Config) appendToClusterFile(processes []clusterfile.Process) error {
	cluster, err := clusterfile.Read(c.getClusterFilePath())
	if err != nil {
		return err
	}
	cluster.Processes = append(cluster.Processes, processes...)
	return clusterfile.Write(c.getClusterFilePath(), cluster)
}
