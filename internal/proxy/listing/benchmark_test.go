package listing_test

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

var (
	nodeCountFlag      = flag.Int("nodes", 14, "servers of BenchmarkPage")
	disksPerHostFlag   = flag.Int("disks-per-host", 1, "servers on each host")
	partitionCountFlag = flag.Int("partitions", 128, "partitions of BenchmarkPage")
	keyCountFlag       = flag.Int("keys", 10_000, "live keys of BenchmarkPage")
	deletedCountFlag   = flag.Int("deleted", 10_000, "keys that BenchmarkPage writes and then deletes")
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// restartServers leaves every key in the index and none in a cache.
func (f *fixture) restartServers() {
	for _, node := range f.Nodes {
		node.Stop()
		node.Start(protocol.ReplicaVoter)
	}
}

// BenchmarkPage lists pages of 1,000 entries. Its CPU time is that of the proxy and all servers.
func BenchmarkPage(b *testing.B) {
	const prefixCount = 2000
	f := newFixture(b, *nodeCountFlag, *partitionCountFlag)
	keysPerPrefix := max(*keyCountFlag/prefixCount, 1)
	for i := range *keyCountFlag {
		f.writeSettled(fmt.Sprintf("b/live/%04d/%06d", i/keysPerPrefix, i%keysPerPrefix), true)
	}
	for _, isLive := range []bool{true, false} {
		for i := range *deletedCountFlag {
			f.writeSettled(fmt.Sprintf("b/deleted/%08d", i), isLive)
		}
		f.restartServers()
	}
	for _, c := range []struct {
		name    string
		request object.ListRequest
	}{
		{"keys", object.ListRequest{Prefix: "b/live/", StartAfter: "b/live/0500"}},
		{"prefixes", object.ListRequest{Prefix: "b/live/", Delimiter: "/"}},
		{"behind_deleted_keys", object.ListRequest{Prefix: "b/"}},
	} {
		c.request.Limit = 1000
		f.requireModelPage(c.request)
		b.Run(c.name, func(b *testing.B) {
			cpuTime, requestCount := getProcessCPUTime(b), f.countRequests()
			for b.Loop() {
				page, err := f.proxy.List(c.request)
				require.NoError(b, err)
				require.Len(b, page.Entries, c.request.Limit)
			}
			b.ReportMetric((getProcessCPUTime(b)-cpuTime).Seconds()*1000/float64(b.N), "cpu-ms/op")
			b.ReportMetric(float64(f.countRequests()-requestCount)/float64(b.N*len(f.Nodes)), "rounds/op")
		})
	}
}
