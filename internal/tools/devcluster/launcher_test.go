package devcluster

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/testport"
)

func TestRunRefusesInvalidConfiguration(t *testing.T) {
	for message, change := range map[string]func(*Config){
		"--nodes is 13":                   func(c *Config) { c.NodeCount = 13 },
		"--proxies is 0":                  func(c *Config) { c.ProxyCount = 0 },
		"--controls is 2":                 func(c *Config) { c.ControlCount = 2 },
		"--racks is 0":                    func(c *Config) { c.RackCount = 0 },
		"--base-port 65500 are outside":   func(c *Config) { c.BasePort = 65500 },
		"--partitions is -1: expected 1 ": func(c *Config) { c.PartitionCount = -1 },
	} {
		config := DefaultConfig
		config.Directory = t.TempDir()
		change(&config)
		require.ErrorContains(t, Run(t.Context(), config, io.Discard, nil), message)
	}
}

func TestRunNamesBusyPortAndStoresNoLayout(t *testing.T) {
	config := DefaultConfig
	config.Directory, config.BasePort = t.TempDir(), testport.Reserve(t, CountPorts(config.NodeCount))
	address := config.describeNodes(5, 1)[0].AdminAddress
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()

	require.ErrorContains(t, Run(t.Context(), config, io.Discard, nil), "storage-5 cannot use "+address)
	_, err = ReadConfig(config.Directory)
	require.ErrorContains(t, err, "not the directory of a dev cluster")
}

func TestSystemLimitErrorNamesTheRemedy(t *testing.T) {
	require.NoError(t, checkSystemLimits(14))
	require.ErrorContains(t, checkSystemLimits(1<<30), "ulimit -Hn")
}

func TestPartitionCountGrowsWithNodeCount(t *testing.T) {
	for nodeCount, expected := range map[int]int{14: 128, 28: 128, 100: 512, 600: 4096, 1000: 4096} {
		require.Equal(t, expected, (&Config{Layout: Layout{NodeCount: nodeCount}}).getPartitionCount())
	}
}
