package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/mockstore"
	"ecstore/internal/tools/bench/workload"
)

func newWritersConfig(t *testing.T, store *mockstore.Store, description string) Config {
	config := newTestConfig(t, store)
	config.Workload.Mix = workload.Mix{Get: 1}
	var err error
	config.Writers, err = ParseWriters(description)
	require.NoError(t, err)
	return config
}

func TestWritersHaveTheirOwnFiguresAndShareTheHistory(t *testing.T) {
	result := runToCompletion(t, newWritersConfig(t, mockstore.New(""), "put=2,tag=1,delete=1,rate=2000,connections=8"))
	require.Empty(t, result.Failures, "%+v", result)
	require.EqualValues(t, 2000, result.Load.AnswerCount)
	require.Len(t, result.Load.Operations, 1)
	require.EqualValues(t, 500, result.Writers.AnswerCount)
	require.Len(t, result.Writers.Operations, 3)
	require.Equal(t, 50+2000+500+50, result.Check.OperationCount)
}

func TestInvalidWritersAreRejected(t *testing.T) {
	_, err := Run(t.Context(), newWritersConfig(t, mockstore.New(""), "connections=8"))
	require.ErrorContains(t, err, "writers: rate=0")

	config := newWritersConfig(t, mockstore.New(""), "rate=100")
	config.Workload.Mix.Put = 1
	_, err = Run(t.Context(), config)
	require.ErrorContains(t, err, "writers need a load of only reads")
}
