package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func testPromotionOfABucketWithAReplicatedPrefix(r *replication) {
	a, b, t := r.source, r.destination, r.source.t
	forward, backward := newReplication(a, b).selectPrefix("14/"), newReplication(b, a).selectPrefix("14/")
	a.putObject("14/both", "first")
	forward.catchUp()
	forward.skipRepetition()
	a.putObject("14/both", "lost with A")
	b.promoteBucket()
	b.putObject("14/both", "written at B")
	b.putObject("14/new", "written at B")
	expected := b.readObjects()
	forward.requireRefusal("has been promoted")

	backward.requireRefusal("which has not been promoted", "--overwrite")
	b.promotePrefix("14/")
	backward.catchUp("--overwrite")
	require.Equal(t, expected, a.readObjects())
}

func TestFailbackWithAClockThatIsBehindTheClusters(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}})
	names := []string{"proxy-0", "proxy-1"}
	for _, process := range cluster.FilterByRole("storage") {
		names = append(names, process.ID)
	}
	cluster.SetFaults(fault.Settings{ClockSkewMilliseconds: 10 * 60_000}, names...)
	a, b := newHarness(t, cluster, "first"), newHarness(t, cluster, "second")
	a.putObject("tile", "first")
	forward := newReplication(a, b)
	forward.catchUp()
	forward.skipRepetition()
	a.putObject("tile", "lost with A")
	b.promoteBucket()
	backward := newReplication(b, a)
	require.Contains(t, backward.requireRefusal("pass --overwrite to discard"), `"tile"`)
	backward.catchUp("--overwrite")
	require.Contains(t, a.readObjects()["tile"], `"first"`)
}
