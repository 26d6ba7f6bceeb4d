package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/client"
	"ecstore/internal/tools/bench/eventloop"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/mockstore"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

func listenOnLoopback(t *testing.T) (net.Listener, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener, "http://" + listener.Addr().String()
}

// newTestConfig returns an open loop of 2,000 operations on two endpoints of store.
func newTestConfig(t *testing.T, store *mockstore.Store) Config {
	config := NewDefaultConfig()
	config.Cluster = &clusterfile.Cluster{System: client.SystemECStore, API: clusterfile.APIS3}
	for range 2 {
		listener, endpoint := listenOnLoopback(t)
		go store.Serve(listener)
		config.Cluster.Endpoints = append(config.Cluster.Endpoints, endpoint)
	}
	var err error
	config.Workload, err = workload.Lookup("contended")
	require.NoError(t, err)
	config.Workload.KeyCount, config.Workload.RangeFraction, config.Workload.RangeSize = 50, 0.2, 300
	config.Rate, config.Duration, config.Warmup, config.MaxConnections = 8000, 250*time.Millisecond, 0, 16
	return config
}

func runToCompletion(t *testing.T, config Config) *report.Report {
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	return result
}

func TestCorrectStorePasses(t *testing.T) {
	config := newTestConfig(t, mockstore.New(""))
	config.Workload.Mix.Delete, config.Workload.Mix.Head = 5, 5
	result := runToCompletion(t, config)
	require.Empty(t, result.Failures, "%+v", result)
	require.Equal(t, 50+2000+50, result.Check.OperationCount)
	require.EqualValues(t, 2000, result.Load.AnswerCount)
	require.Len(t, result.Load.Operations, 5)
	require.Positive(t, result.Load.Operations["get"].Outcomes["not_found"])
	require.EqualValues(t, 10, result.Load.BackendRequests.Mean)

	var text, encoded bytes.Buffer
	require.NoError(t, result.WriteText(&text, true))
	require.Contains(t, text.String(), "PASSED")
	require.NoError(t, result.WriteJSON(&encoded))
	var decoded report.Report
	require.NoError(t, json.Unmarshal(encoded.Bytes(), &decoded))
	require.Equal(t, result.Load, decoded.Load)
}

func TestConditionalChangesAreChecked(t *testing.T) {
	for _, defect := range []mockstore.Defect{"", mockstore.AmbiguousWrite, mockstore.IgnoredCondition, mockstore.FalseMismatch} {
		config := newTestConfig(t, mockstore.New(defect))
		// A rate that the store cannot follow keeps all connections busy, so that changes of a key overlap.
		config.Rate, config.Duration, config.Workload.KeyCount = 200_000, 20*time.Millisecond, 8
		var err error
		config.Workload.Mix, err = workload.ParseMix("get=4,put=1,tag=1,delete=0.1,put-if=8,delete-if=1")
		require.NoError(t, err)
		result := runToCompletion(t, config)
		isWrong := defect == mockstore.IgnoredCondition || defect == mockstore.FalseMismatch
		require.Equal(t, isWrong, result.Check.CountsByRule[history.RuleCondition] > 0, "defect=%q %+v", defect, result.Check)
		require.Equal(t, isWrong, result.Check.ViolationCount > 0, "defect=%q %+v", defect, result.Check)
		require.Len(t, result.Load.Operations, int(history.KindCount))
		for _, kind := range []string{"put-if", "delete-if", "create"} {
			require.Positive(t, result.Load.Operations[kind].Outcomes["ok"], kind)
		}
		require.Positive(t, result.Load.Operations["put-if"].Outcomes["precondition_failed"])
	}
}

func TestClosedLoopStreamsLargeObjects(t *testing.T) {
	config := newTestConfig(t, mockstore.New(""))
	config.ClientCount = 4
	config.Workload.KeyCount, config.Workload.LargeKeyCount, config.Workload.LargeSize = 4, 1, 9<<20+1
	config.Workload.RangeSize, config.Workload.Sizes = 2<<20, workload.Sizes{Median: 64 << 10, Sigma: 5, Min: 1, Max: 3 << 20}
	result := runToCompletion(t, config)
	require.Empty(t, result.Failures, "%+v", result)
	require.EqualValues(t, 5, result.FinalRead.RequestCount)
}

func TestEachDefectIsCaught(t *testing.T) {
	for defect, expectedRule := range map[mockstore.Defect]history.Rule{
		mockstore.StaleData:      history.RuleDataOrder,
		mockstore.StaleTags:      history.RuleTagOrder,
		mockstore.FlippedByte:    history.RuleInvalidResponse,
		mockstore.MixedVersions:  history.RuleInvalidResponse,
		mockstore.ShortBody:      history.RuleInvalidResponse,
		mockstore.ShiftedRange:   history.RuleInvalidResponse,
		mockstore.MissingTags:    history.RuleInvalidResponse,
		mockstore.WrongETag:      history.RuleETagMismatch,
		mockstore.WrongPutETag:   history.RuleInvalidResponse,
		mockstore.FalseNotFound:  history.RuleFalseNotFound,
		mockstore.ExceededBudget: history.RuleRequestBudget,
	} {
		t.Run(string(defect), func(t *testing.T) {
			result := runToCompletion(t, newTestConfig(t, mockstore.New(defect)))
			require.Positive(t, result.Check.CountsByRule[expectedRule], "%+v", result.Check)
			require.NotEmpty(t, result.Failures)
		})
	}
}

func TestRefusalCountsAsTimeoutAndFailsTheRun(t *testing.T) {
	for defect, kind := range map[mockstore.Defect]string{mockstore.RefusedRead: "get", mockstore.AmbiguousWrite: "tag"} {
		config := newTestConfig(t, mockstore.New(defect))
		result := runToCompletion(t, config)
		require.Zero(t, result.Check.ViolationCount, "%+v", result.Check)
		require.GreaterOrEqual(t, result.Load.Operations[kind].Latency.P99, float64(config.Timeout.Milliseconds()))
		require.False(t, report.NewTrial(result.Load).Passed)
		require.Len(t, result.Failures, 1)
		require.Contains(t, result.Errors[0].Messages[0], "status 503")
		result.ListFailures(true)
		require.Empty(t, result.Failures)
	}
}

func TestRefusedConnectionGoesToAnotherEndpoint(t *testing.T) {
	config := newTestConfig(t, mockstore.New(""))
	listener, closedEndpoint := listenOnLoopback(t)
	require.NoError(t, listener.Close())
	config.Cluster.Endpoints[0] = closedEndpoint
	result := runToCompletion(t, config)
	require.Empty(t, result.Failures)
	require.Empty(t, result.Errors)
}

func TestAvoidedEndpointGetsNoRequest(t *testing.T) {
	config := newTestConfig(t, mockstore.New(""))
	r, err := newRunner(t.Context(), config)
	require.NoError(t, err)
	defer r.closeThreads()
	for _, thread := range r.threads {
		thread.client.AvoidEndpoint(0)
	}
	require.EqualValues(t, 2000, r.measureLoad(t.Context(), config.Rate, config.Duration).AnswerCount)
	for operation := range r.log.IterateFrom(0) {
		require.EqualValues(t, 1, operation.Endpoint)
	}
}

func TestResumedHistoryExposesLostWrite(t *testing.T) {
	store := mockstore.New("")
	config := newTestConfig(t, store)
	config.SaveHistoryPath = filepath.Join(t.TempDir(), "history")
	require.Empty(t, runToCompletion(t, config).Failures)

	config.ResumeHistoryPath, config.Workload.Seed = config.SaveHistoryPath, 2
	result := runToCompletion(t, config)
	require.Empty(t, result.Failures)
	require.Equal(t, 50+2*(2000+50), result.Check.OperationCount)

	store.RevertObject("/bench/contended/0")
	config.Duration = 0
	result = runToCompletion(t, config)
	require.Positive(t, result.Check.CountsByRule[history.RuleDataOrder])
	require.Zero(t, result.ResumedViolationCount)
	require.Equal(t, result.Check.ViolationCount, runToCompletion(t, config).ResumedViolationCount)
}

func TestResumedRunMakesTheSkippedFinalRead(t *testing.T) {
	store := mockstore.New("")
	config := newTestConfig(t, store)
	config.Duration, config.SkipFinalRead = 0, true
	_, err := Run(t.Context(), config)
	require.ErrorContains(t, err, "--save-history")

	config.SaveHistoryPath = filepath.Join(t.TempDir(), "history")
	require.Equal(t, 50, runToCompletion(t, config).Check.OperationCount)
	config.ResumeHistoryPath, config.SkipFinalRead = config.SaveHistoryPath, false
	require.Equal(t, 100, runToCompletion(t, config).Check.OperationCount)
}

func TestStalledServerCountsFromScheduledTime(t *testing.T) {
	config := newTestConfig(t, mockstore.New(""))
	_, stalledEndpoint := listenOnLoopback(t) // never accepts, so no request is answered
	config.Cluster.Endpoints, config.Timeout, config.MaxConnections = []string{stalledEndpoint}, 50*time.Millisecond, 2
	r, err := newRunner(t.Context(), config)
	require.NoError(t, err)
	defer r.closeThreads()
	load := r.measureLoad(t.Context(), config.Rate, config.Duration)
	require.EqualValues(t, 2000, load.RefusalCount)
	require.Positive(t, load.Operations["get"].Outcomes["dropped"])
	require.GreaterOrEqual(t, load.Operations["get"].Latency.P50, 50.0)
	require.Positive(t, r.errors.CountErrors())
	require.Equal(t, "timeout", r.errors.ListSamples()[0].Outcome)
	require.EqualValues(t, 50, r.readAllKeys(t.Context()).UnansweredKeyCount)
}

func TestStandbyThreadsSendForABlockedThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minOpenLoopThreads))
	config := newTestConfig(t, mockstore.New(""))
	r, err := newRunner(t.Context(), config)
	require.NoError(t, err)
	defer r.closeThreads()
	require.Equal(t, 1, r.chooseThreadCount(config.Rate))
	r.threads[0].loop.StartTask(func(task *eventloop.Task) {
		task.Yield() // The load resumes the task, which then blocks the only active thread.
		assert.Eventually(t, func() bool { return r.log.Len() == 2000 }, time.Minute, time.Millisecond)
	})
	require.EqualValues(t, 2000, r.measureLoad(t.Context(), config.Rate, config.Duration).AnswerCount)
}

func TestFindCapacity(t *testing.T) {
	for _, initialRate := range []float64{100, 50_000, 1_000_000} {
		capacity := findCapacity(context.Background(), initialRate,
			func(rate float64) bool { return rate <= 60_000 }, func(rate float64) bool { return rate <= 54_000 })
		require.LessOrEqual(t, capacity, 54_000.0)
		require.Greater(t, capacity, 48_000.0)
	}
	alwaysFail := func(float64) bool { return false }
	require.Zero(t, findCapacity(context.Background(), 1000, alwaysFail, alwaysFail))
}

func TestSecondBucketRunsBesideTheLoad(t *testing.T) {
	for _, behavior := range behaviors {
		config := newTestConfig(t, mockstore.New(""))
		var err error
		config.SecondBucket, err = ParseSecondBucket("connections=2,size=1KiB,kind=" + behavior)
		require.NoError(t, err)
		config.Rate, config.RequestsPerConnection = 400, 2
		result := runToCompletion(t, config)
		require.Empty(t, result.Failures, behavior)
		require.Equal(t, 50+100+50, result.Check.OperationCount)
		require.Equal(t, behavior == behaviorMissingKeys || behavior == behaviorUploads || behavior == behaviorListings, result.SecondBucket.AnswersPerSecond > 0)
		require.Zero(t, result.SecondBucket.FailuresPerSecond)
	}
}

// The classification of refusals relies on the lateness.
func TestConditionalChangeInheritsTheLatenessOfItsHead(t *testing.T) {
	config := newTestConfig(t, mockstore.New(""))
	config.Duration, config.Workload.Mix, config.SaveHistoryPath = 10*time.Millisecond, workload.Mix{PutIf: 1}, filepath.Join(t.TempDir(), "history")
	// One connection cannot follow this rate, so the later requests are late.
	config.Rate, config.MaxConnections = 100_000, 1
	runToCompletion(t, config)
	log, err := history.Load(config.SaveHistoryPath, new(any))
	require.NoError(t, err)
	var maxLateness [history.KindCount]uint32
	for operation := range log.IterateFrom(0) {
		maxLateness[operation.Kind] = max(maxLateness[operation.Kind], operation.LatenessMicroseconds)
	}
	require.Greater(t, maxLateness[history.PutIfMatch], maxLateness[history.Head]/2)
}
