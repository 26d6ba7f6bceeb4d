package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/testutil/testport"
	"ecstore/internal/tools/bench/group"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/mockstore"
	"ecstore/internal/tools/bench/report"
)

// runGroup returns the report of generator 0.
func runGroup(t *testing.T, configs ...Config) *report.Report {
	address, results := fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1)), make([]*report.Report, len(configs))
	var generators errgroup.Group
	for index, config := range configs {
		config.Group = group.Config{LeaderAddress: address, Index: index, Count: len(configs)}
		generators.Go(func() (err error) {
			results[index], err = Run(t.Context(), config)
			return err
		})
	}
	require.NoError(t, generators.Wait())
	return results[0]
}

func TestGroupSharesKeysAndOneHistory(t *testing.T) {
	member := newTestConfig(t, mockstore.New(""))
	leader := member
	leader.SaveHistoryPath = filepath.Join(t.TempDir(), "history")
	result := runGroup(t, leader, member, member)
	require.Empty(t, result.Failures, "%+v", result)
	require.Equal(t, 50+3*2000+50, result.Check.OperationCount)
	require.EqualValues(t, 3*2000, result.Load.AnswerCount)
	require.EqualValues(t, 50, result.FinalRead.KeyCount)

	leader.ResumeHistoryPath = leader.SaveHistoryPath
	result = runGroup(t, leader, member)
	require.Empty(t, result.Failures, "%+v", result)
	require.Equal(t, 50+5*2000+2*50, result.Check.OperationCount)

	leader.SkipFinalRead, leader.Duration, member.Duration = true, 0, 0
	require.Zero(t, runGroup(t, leader, member).FinalRead.KeyCount)
}

func TestGroupRefusesAGeneratorWithAnotherLoad(t *testing.T) {
	leader := newTestConfig(t, mockstore.New(""))
	leader.Group = group.Config{LeaderAddress: fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1)), Count: 2}
	member := leader
	member.Group.Index, member.ClientCount = 1, 7
	var leaderRun errgroup.Group
	leaderRun.Go(func() error {
		_, err := Run(t.Context(), leader)
		return err
	})
	_, err := Run(t.Context(), member)
	require.ErrorContains(t, err, "clients=7")
	require.ErrorContains(t, leaderRun.Wait(), "disconnected")
}

func TestGroupFindsGeneratorsThatSeeDifferentStores(t *testing.T) {
	result := runGroup(t, newTestConfig(t, mockstore.New("")), newTestConfig(t, mockstore.New("")))
	require.Positive(t, result.Check.ViolationCount)
}

func TestResumedRunFindsTheViolationsOfASkippedCheck(t *testing.T) {
	leader := newTestConfig(t, mockstore.New(""))
	leader.SaveHistoryPath, leader.SkipCheck = filepath.Join(t.TempDir(), "history"), true
	require.Zero(t, runGroup(t, leader, newTestConfig(t, mockstore.New(""))).Check.OperationCount)

	leader.ResumeHistoryPath, leader.SkipCheck, leader.SkipFinalRead, leader.Duration = leader.SaveHistoryPath, false, true, 0
	result, err := Run(t.Context(), leader)
	require.NoError(t, err)
	require.Positive(t, result.Check.ViolationCount)
	require.NotEmpty(t, result.Failures)
}

func TestGroupFailsWhenAGeneratorLeaves(t *testing.T) {
	leader := newTestConfig(t, mockstore.New(""))
	leader.Group = group.Config{LeaderAddress: fmt.Sprint("127.0.0.1:", testport.Reserve(t, 1)), Count: 2}
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		group.Join(ctx, group.Config{LeaderAddress: leader.Group.LeaderAddress, Index: 1, Count: 2}, leader.describeLoad(), history.NewLog(), new(group.Plan))
	}()
	_, err := Run(t.Context(), leader)
	require.ErrorContains(t, err, "disconnected")
}
