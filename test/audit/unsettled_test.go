package audit

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCheckPermitsAnUnsettledRefusalOnlyAfterAnUnfinishedChange(t *testing.T) {
	newDelete := func(start time.Duration, ifMatch string, status int) Request {
		return Request{Kind: KindDelete, Key: "k", Start: start, End: start + time.Millisecond, IfMatch: ifMatch, Status: status}
	}
	refused := newDelete(time.Minute, "a", http.StatusServiceUnavailable)
	refused.Error = unsettledMessage
	isPermitted := func(others ...Request) bool {
		return len(Check(&History{Requests: append(others, refused)}).Refusals[reasonUnsettled]) > 0
	}
	failed, overwrite := newDelete(0, "", StatusIncomplete), newDelete(10*time.Second, "", http.StatusNoContent)
	require.True(t, isPermitted(failed))
	require.False(t, isPermitted())
	require.False(t, isPermitted(overwrite))
	require.False(t, isPermitted(failed, overwrite))
	require.False(t, isPermitted(newDelete(0, "a", StatusIncomplete)))
	require.False(t, isPermitted(newDelete(2*time.Minute, "", StatusIncomplete)))

	concurrent := newDelete(time.Minute+time.Microsecond, "", http.StatusNoContent)
	require.False(t, isPermitted(concurrent))
	refused.End += replyTimeout
	require.True(t, isPermitted(concurrent))

	refused.Error = "too few servers are available"
	require.False(t, isPermitted(failed))
}

// Only the two stopped servers have the tombstones of the failed DELETEs. An overwrite ends the refusal.
func TestFailedDeleteRemovesNoLaterConditionalWrite(t *testing.T) {
	runAfterFailedDeletes(t, func(c *cluster) {
		replaceTile := func(_ int, key string) *Request {
			return c.clients[0].PutObjectIf(key, 1000, c.clients[0].HeadObject(key).getCondition())
		}
		c.sendToTiles(http.StatusServiceUnavailable, func(index int, key string) *Request {
			refused := replaceTile(index, key)
			assert.Contains(c.t, refused.Error, "all 14 servers")
			return refused
		})
		c.putTiles()
		c.sendToTiles(http.StatusOK, replaceTile)
	})
}
