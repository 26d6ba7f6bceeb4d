package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDiskBoundIsTheLargerOfTheRatioAndTheObjectOverhead(t *testing.T) {
	const objectCount = 10_000
	for codedObjectBytes, expectedLimit := range map[int64]int64{6000: 12_500, 50_000: 65_000} {
		audit := Audit{CompleteKeyCount: objectCount, AbsentKeyCount: objectCount, CodedBytes: codedObjectBytes * objectCount, DiskBytes: expectedLimit * objectCount}
		require.NoError(t, audit.checkLimits())
		audit.DiskBytes++
		require.ErrorContains(t, audit.checkLimits(), "disk_bytes")
	}
}
