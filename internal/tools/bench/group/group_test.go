package group

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/bench/history"
)

func TestConsecutiveRunsStaySeparateWhileTheLeaderChecks(t *testing.T) {
	address := fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1))
	generators, ctx := errgroup.WithContext(t.Context())
	executeRun := func(generatorIndex int, runIndex uint32) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		plan := Plan{LastWriteID: runIndex}
		member, err := Join(ctx, Config{LeaderAddress: address, Index: generatorIndex, Count: 2}, "", history.NewLog(), &plan)
		if err != nil {
			return err
		} else if plan.LastWriteID != runIndex {
			return fmt.Errorf("run %d joined run %d of the leader", runIndex, plan.LastWriteID)
		}
		_, err = member.Finish(Result{})
		if generatorIndex == 0 {
			time.Sleep(2 * sampleInterval)
		}
		return err
	}
	for generatorIndex := range 2 {
		generators.Go(func() (err error) {
			for runIndex := uint32(0); runIndex < 3 && err == nil; runIndex++ {
				err = executeRun(generatorIndex, runIndex)
			}
			return err
		})
	}
	require.NoError(t, generators.Wait())
}
