package devcluster

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"ecstore/internal/placement"
	"ecstore/internal/tools/clusterfile"
)

// Offsets from the base port. Each proxy has one port in both proxy ranges, a control member has
// three consecutive ports (clients, peers, admin), and a storage server two (RPC, admin).
const (
	maxProxyCount    = 32
	proxyAdminOffset = maxProxyCount
	controlOffset    = 2 * maxProxyCount
	storageOffset    = 100
)

const (
	faultDirectoryName = "faults"
	flashDirectoryName = "flash"
	storageNameFormat  = "storage-%d"
	// Above largeNodeCount nodes, the caches of all storage servers share cacheBudget bytes, and
	// their active segments segmentBudget.
	largeNodeCount = 28
	cacheBudget    = 4 << 30
	segmentBudget  = 1 << 30
	// maxSharedCacheSize is below the size from which a storage process reserves its heap in huge pages.
	maxSharedCacheSize = 32 << 20
	// syncBudget is the rate of log syncs per second that the servers of a large cluster share.
	syncBudget = 6_000
)

// CountPorts returns how many ports a cluster of nodeCount storage servers uses from its base port.
func CountPorts(nodeCount int) int { return storageOffset + 2*nodeCount }

func (c *Config) formatAddress(offset int) string {
	return "127.0.0.1:" + strconv.Itoa(c.BasePort+offset)
}

func (c *Config) getExecutablePath() string { return filepath.Join(c.Directory, "ecstore") }

// GetControlEndpoints returns the client addresses of the control members.
func (c *Config) GetControlEndpoints() []string {
	endpoints := make([]string, c.ControlCount)
	for index := range endpoints {
		endpoints[index] = c.formatAddress(controlOffset + 3*index)
	}
	return endpoints
}

// describeNodes returns the map entries of count storage servers, from firstIndex.
func (c *Config) describeNodes(firstIndex, count int) []placement.Node {
	var nodes []placement.Node
	for index := firstIndex; index < firstIndex+count; index++ {
		node := placement.Node{
			Name:         fmt.Sprintf(storageNameFormat, index),
			Address:      c.formatAddress(storageOffset + 2*index),
			AdminAddress: c.formatAddress(storageOffset + 2*index + 1),
			Rack:         fmt.Sprintf("rack-%d", index%c.RackCount),
		}
		if hostIndex := index / c.DisksPerHost; c.DisksPerHost > 1 && index < c.NodeCount {
			node.Host, node.Rack = fmt.Sprintf("host-%d", hostIndex), fmt.Sprintf("rack-%d", hostIndex%c.RackCount)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// ReadRacks returns the IDs of the storage processes in each rack of a dev cluster.
func ReadRacks(cluster *clusterfile.Cluster) (map[string][]string, error) {
	servers := cluster.FilterByRole(clusterfile.RoleStorage)
	if len(servers) == 0 {
		return nil, errors.New("the cluster file lists no storage process")
	}
	config, err := ReadConfig(filepath.Dir(servers[0].DataDirectory))
	if err != nil {
		return nil, err
	}
	racks := make(map[string][]string)
	for _, server := range servers {
		var index int
		if _, err := fmt.Sscanf(server.ListServers()[0].Name, storageNameFormat, &index); err != nil {
			return nil, fmt.Errorf("process %q is not a storage server of a dev cluster: %w", server.ID, err)
		}
		rack := config.describeNodes(index, 1)[0].Rack
		racks[rack] = append(racks[rack], server.ID)
	}
	return racks, nil
}

func (c *Config) describeProcess(role, name, address, adminAddress string, threadCount int) clusterfile.Process {
	directory := filepath.Join(c.Directory, name)
	process := clusterfile.Process{
		Role: role, ID: name, Address: address, DataDirectory: directory,
	}
	c.setCommand(&process, threadCount, role, "--name", name, "--dir", directory, "--listen", address, "--admin-address", adminAddress)
	return process
}

func (c *Config) setCommand(process *clusterfile.Process, threadCount int, arguments ...string) {
	process.Argv = slices.Concat([]string{c.getExecutablePath()}, arguments, []string{"--secret-file", c.GetSecretFile()})
	process.Env = map[string]string{"GOMAXPROCS": strconv.Itoa(max(threadCount, 2))}
	if process.Role != clusterfile.RoleControl {
		process.Argv = append(process.Argv, "--control", strings.Join(c.GetControlEndpoints(), ","),
			"--fault-file", filepath.Join(c.Directory, faultDirectoryName, process.ID+".json"))
	}
}

func (c *Config) describeControls() []clusterfile.Process {
	processes := make([]clusterfile.Process, c.ControlCount)
	members := make([]string, c.ControlCount)
	for index, address := range c.GetControlEndpoints() {
		name, peerAddress := fmt.Sprintf("control-%d", index), c.formatAddress(controlOffset+3*index+1)
		members[index] = name + "=" + peerAddress
		processes[index] = c.describeProcess(clusterfile.RoleControl, name, address, c.formatAddress(controlOffset+3*index+2), runtime.GOMAXPROCS(0)/8)
		processes[index].Argv = append(processes[index].Argv, "--peer-address", peerAddress)
	}
	for index := range processes {
		processes[index].Argv = append(processes[index].Argv, "--members", strings.Join(members, ","))
	}
	return processes
}

func (c *Config) describeProxies() []clusterfile.Process {
	processes := make([]clusterfile.Process, c.ProxyCount)
	for index := range processes {
		process := c.describeProcess(clusterfile.RoleProxy, fmt.Sprintf("proxy-%d", index),
			c.formatAddress(index), c.formatAddress(proxyAdminOffset+index), runtime.GOMAXPROCS(0)/2/c.ProxyCount)
		process.Argv = append(process.Argv, c.ProxyFlags...)
		maps.Copy(process.Env, c.ProxyEnvironment)
		processes[index] = process
	}
	return processes
}

func (c *Config) addFlashDirectories(process *clusterfile.Process) {
	process.Argv = append(process.Argv, "--flash-quota", strconv.FormatInt(c.FlashQuotaBytes, 10))
	if len(process.Disks) == 0 {
		process.Argv = append(process.Argv, "--flash-dir", filepath.Join(process.DataDirectory, flashDirectoryName))
	}
	for index, disk := range process.Disks {
		process.Disks[index].FlashDirectory = filepath.Join(disk.Directory, flashDirectoryName)
	}
}

// describeStorageServers returns the processes of the nodes that belong to this launcher and have
// not been removed.
func (c *Config) describeStorageServers(nodes []placement.Node) []clusterfile.Process {
	var processes []clusterfile.Process
	processCount := (c.NodeCount + c.DisksPerHost - 1) / c.DisksPerHost
	threadCount := runtime.GOMAXPROCS(0) / processCount
	for _, node := range nodes {
		if node.ID != 0 {
			// `node update` can change the host in the map, but not the directory.
			original := c.describeNodes(int(node.ID)-1, 1)[0]
			node.Host = original.Host
			if node.State == placement.StateRemoved || node.Address != original.Address {
				continue
			}
		}
		if c.DisksPerHost == 1 || node.Host == "" {
			processes = append(processes, c.describeProcess(clusterfile.RoleStorage, node.Name, node.Address, node.AdminAddress, threadCount))
			continue
		}
		if len(processes) == 0 || processes[len(processes)-1].ID != node.Host {
			host := clusterfile.Process{Role: clusterfile.RoleStorage, ID: node.Host, Address: node.Address, DataDirectory: filepath.Join(c.Directory, node.Host)}
			c.setCommand(&host, threadCount, "storage-host", "--disks-file", host.DataDirectory+".json")
			processes = append(processes, host)
		}
		host := &processes[len(processes)-1]
		host.Disks = append(host.Disks, clusterfile.Disk{
			Name: node.Name, Directory: filepath.Join(host.DataDirectory, node.Name), Address: node.Address, AdminAddress: node.AdminAddress,
		})
	}
	for index := range processes {
		process := &processes[index]
		if c.FlashQuotaBytes != 0 && index >= c.FirstFlashIndex {
			c.addFlashDirectories(process)
		}
		if c.NodeCount > largeNodeCount {
			formatShare := func(budget int64) string { return strconv.FormatInt(max(budget/int64(c.NodeCount)>>20, 1)<<20, 10) }
			process.Argv = append(process.Argv, "--cache-size", formatShare(min(cacheBudget, int64(c.NodeCount)*maxSharedCacheSize)), "--segment-size", formatShare(segmentBudget),
				"--commit-interval", (time.Duration(c.NodeCount) * time.Second / syncBudget).String())
		}
		if processCount > largeNodeCount {
			// With a second processor, the Go runtime polls throughout every sync (journal/scale.md).
			process.Env["GOMAXPROCS"] = "1"
		}
		process.Argv = slices.Concat(process.Argv, c.StorageFlags)
		maps.Copy(process.Env, c.StorageEnvironment)
	}
	return processes
}
