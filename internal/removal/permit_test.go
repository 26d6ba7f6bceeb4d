package removal

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/protocol"
)

func TestCheckFromBeforeAPauseIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &catalog.Bucket{Name: "with a rule"}
		permit := NewPermit(t.Context(), Request{
			Rules:     NewRuleReader(func(context.Context) (*catalog.Bucket, error) { return bucket, nil }, time.Second),
			ReadClock: func(string) (time.Time, error) { return time.Now(), nil },
			IsDue:     func(rules *Rules, _ time.Time) (bool, error) { return rules.Bucket.Name == "with a rule", nil },
		})
		pollProbe := func() bool {
			defer synctest.Wait()
			return permit.PollProbe(new(time.Duration))
		}
		require.False(t, pollProbe())
		bucket = new(catalog.Bucket)
		time.Sleep(RuleLifetime)
		require.False(t, pollProbe())
		require.False(t, pollProbe())
		require.True(t, permit.IsCanceled())
		outcome, err := permit.Finish(false, protocol.ErrAbandoned)
		require.NoError(t, err)
		require.Equal(t, OutcomeKept, outcome)
	})
}
