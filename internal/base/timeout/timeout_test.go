package timeout_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/base/timeout"
	"ecstore/internal/protocol"
)

func TestTimeoutsHaveTheirRequiredOrder(t *testing.T) {
	timing := protocol.DefaultTiming
	reply, deadlineWait := timing.GetReplyTimeout(), timing.GetDeadlineWait()
	for _, order := range []struct {
		shorter, longer time.Duration
		reason          string
	}{
		{timing.GetJoinWait(), reply, "a request that a joining server holds is answered before it counts as lost"},
		{timing.GetRecoveryInterval(), timeout.Deadline, "repair samples the age of changes more finely than it compares it"},
		{reply/2 + reply, timeout.Deadline, "a peer that queues and then waits for a silent source answers before it counts as down"},
		{2 * reply, timeout.Deadline, "an operation can replace a lost request"},
		{timeout.Deadline, deadlineWait, "catch-up outlasts every operation despite clock drift"},
		{deadlineWait, timing.GetGracePeriod(), "a read can fetch the version that it has selected"},
		{timing.GetCacheExpiry() + deadlineWait, timeout.ReclaimAge, "no cached version outlives the tombstone that deleted it"},
		{timeout.Deadline, timeout.RPCStall, "a lagging server keeps its connection while its replies can still count"},
		{timeout.RPCStall, timeout.RPCCall, "a silent connection is replaced before its calls time out one by one"},
		{timeout.RPCIdle, timeout.RPCKeepAlive, "only a connection whose client has disappeared is probed"},
		{timeout.SpareOpen + reply, timing.GetGracePeriod(), "a download pins its spare sources before an overwrite frees them"},
		{timeout.StreamKeepAlive + timeout.RPCStall, timeout.StreamIdle, "a stream survives a stalled connection"},
		{timeout.PieceKeepAlive + timeout.MaxTransferResume + timeout.RPCCall, timeout.UnfinishedFragment, "a server keeps the pieces of an upload that is still running"},
		{2 * timeout.CatalogLeaseRenewal, timeout.CatalogLease, "a lease survives one lost renewal"},
		{timeout.CatalogLease, timeout.CatalogReplica, "a proxy that a change does not wait for has lost its lease"},
		{timeout.HealthSettle, timeout.HealthReport, "a report has time left to list the backlog"},
		{timeout.HealthReport, timeout.HealthReply, "a server with a large backlog does not count as down"},
		{timeout.HealthReply, timeout.RPCStall, "the connection outlasts the wait for a report"},
		{2 * timeout.HealthReply, timeout.HealthQuery, "a query outlasts the round of reports in progress and its own"},
	} {
		assert.Less(t, order.shorter, order.longer, order.reason)
	}
}
