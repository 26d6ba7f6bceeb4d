package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDetectSuspension(t *testing.T) {
	const s = time.Second
	first := ClockReading{Instant{1, 100 * s}, 10 * s, 13 * s}
	for name, test := range map[string]struct {
		next              ClockReading
		isLocal, isRemote bool
	}{
		"the first reply was slow":   {next: ClockReading{Instant{1, 104 * s}, 14 * s, 14 * s}},
		"the first request was slow": {next: ClockReading{Instant{1, 101 * s}, 14 * s, 14 * s}},
		"replies out of order":       {next: ClockReading{Instant{1, 95 * s}, 5 * s, 14 * s}},
		"a fast remote clock":        {next: ClockReading{Instant{1, 1110 * s}, 1010 * s, 1010 * s}},
		"a slow remote clock":        {next: ClockReading{Instant{1, 1090 * s}, 1013 * s, 1013 * s}},
		"a restart":                  {next: ClockReading{Instant{2, 0}, 14 * s, 14 * s}},
		"a local suspension":         {next: ClockReading{Instant{1, 106 * s}, 14 * s, 14 * s}, isLocal: true},
		"a remote suspension":        {next: ClockReading{Instant{1, 101 * s}, 16 * s, 16 * s}, isRemote: true},
	} {
		isLocal, isRemote := first.DetectSuspension(test.next)
		require.Equal(t, [2]bool{test.isLocal, test.isRemote}, [2]bool{isLocal, isRemote}, name)
	}
}
