package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
)

func TestSpaceAlarmIsReportedAndEndsByItself(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	member := c.members[0]
	member.stop()
	member.options.quotaBytes = 4 << 20
	member.start(t)
	c.waitForQuorum()
	index := 0
	waitUntil(t, "the space alarm", func() bool {
		index++
		_, err := c.Commit(ctx, nil, clientv3.OpPut(fmt.Sprint("/filler/", index), strings.Repeat("x", 1<<18)))
		if !errors.Is(err, rpctypes.ErrNoSpace) {
			return false
		}
		// A defragmentation can end the first alarm before the query, while few values are live.
		answer, err := c.QueryHealth(ctx, controltest.Credentials, operator.HealthQuery{WithControlPlane: true, WithProxies: true})
		if !assert.NoError(t, err) || slices.ContainsFunc(answer.Status.Problems, func(problem health.Problem) bool { return problem.Code == "control-alarm" }) {
			return true
		}
		active, err := c.Etcd.AlarmList(ctx)
		hasEnded := assert.NoError(t, err) && assert.Empty(t, active.Alarms, "problems=%v omits an active alarm", answer.Status.Problems)
		return !hasEnded
	})

	// The values stay in the history, as those of a map that changes often do.
	_, err := c.Etcd.Delete(ctx, "/filler/", clientv3.WithPrefix())
	require.NoError(t, err)
	waitUntil(t, "a revocation", func() bool { return c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID) == nil })
}
