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

func TestOnlyHardDisksMayHaveMoreGarbage(t *testing.T) {
	// Each tier has 1,000,000 coded bytes.
	audit := Audit{CodedBytes: 2_000_000, DiskBytes: 1_299_000 + 1_699_000, hardDiskBytes: 1_699_000}
	require.NoError(t, audit.checkLimits())
	audit.DiskBytes, audit.hardDiskBytes = 1_900_000+1_000_000, 1_000_000
	require.ErrorContains(t, audit.checkLimits(), "disk_bytes")
}
