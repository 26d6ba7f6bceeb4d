package demo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestFaultRunsWithMoreThan14Servers(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--nodes", "15", "--partitions", "8"}})
	runner := &faultRunner{directory: cluster.Directory, servers: cluster.FilterByRole(clusterfile.RoleStorage)}
	require.NoError(t, runner.startFault(t.Context(), faults.Fault{Kind: faults.Lag, Duration: time.Second, Delay: time.Millisecond}))
	runner.running.Wait()
	require.Equal(t, "ended", runner.getState().Phase)
	require.Empty(t, runner.getState().Error)
}
