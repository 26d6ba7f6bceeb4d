package s3_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/faultfs"
)

func TestRestoreReplacesNoObjectWithReadErrors(t *testing.T) {
	for name, size := range map[string]int{"inline": 5000, "streamed": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
			var fileSystems []*faultfs.FS
			for _, node := range cluster.Nodes {
				node.Stop()
				fileSystem := faultfs.Wrap(node.FS)
				node.FS, fileSystems = fileSystem, append(fileSystems, fileSystem)
				node.Start(protocol.ReplicaVoter)
			}
			setReadError := func(err error) {
				for _, fileSystem := range fileSystems {
					fileSystem.SetReadError("segments", err)
				}
			}
			f := newFixture(t, func(config *s3.Config) { config.Store = newProxy(cluster, time.Now) })
			body := []byte(strings.Repeat("n", size))
			f.putObject("a", body)
			query := stamp.ExpectedParameter + "=" + f.readStamps().Header.Get(stamp.Header) + "&" + stamp.LostParameter + "=0"
			setReadError(syscall.EIO)
			result := f.sendSigned("PUT", "/tiles/a?"+query, "older")
			setReadError(nil)
			f.requireError(503, "ServiceUnavailable", result)
			require.Equal(t, string(body), f.sendSigned("GET", "/tiles/a", "").body)
		})
	}
}
