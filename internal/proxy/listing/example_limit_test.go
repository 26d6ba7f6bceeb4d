package listing

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExamplesOfARoundAreBoundedForAllServersTogether(t *testing.T) {
	long := slices.Repeat([]example{{prefix: strings.Repeat("x", 1024)}}, 1000)
	require.Len(t, limitExamples(long, 128), 64)
	short := slices.Repeat([]example{{prefix: "zoom/14/"}}, 1000)
	require.Len(t, limitExamples(short, 1000), len(short))
}
