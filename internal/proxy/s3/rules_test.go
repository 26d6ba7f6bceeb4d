package s3

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
)

func TestParsedRulesEndWithTheirBucketRecord(t *testing.T) {
	s, kept := NewServer(Config{}), &catalog.Bucket{Name: "kept"}
	expected := s.getRules(kept)
	s.getRules(&catalog.Bucket{Name: "deleted"})
	require.Eventually(t, func() bool {
		runtime.GC()
		_, found := s.rules.Load("deleted")
		return !found
	}, time.Minute, time.Millisecond)
	require.Same(t, expected, s.getRules(kept))
}
