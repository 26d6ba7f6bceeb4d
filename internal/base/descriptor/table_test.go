package descriptor

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveTableGrowsTheTable(t *testing.T) {
	ReserveTable()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	size, err := strconv.ParseInt(string(regexp.MustCompile(`FDSize:\s+(\d+)`).FindSubmatch(status)[1]), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, size, min(getProcessLimit(), maxReservedCount))
}
