package workload

import (
	"bytes"
	"compress/flate"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bench/history"
)

func lookupWorkload(t *testing.T, name string) *Workload {
	workload, err := Lookup(name)
	require.NoError(t, err)
	require.NoError(t, workload.Validate())
	return &workload
}

func TestSamplerFollowsMixAndSkew(t *testing.T) {
	const requestCount = 112_000
	sampler := NewSampler(lookupWorkload(t, "tiles"))
	var kindCounts, hottestKeyCounts [history.KindCount]int
	for sequence := range uint64(requestCount) {
		request := sampler.DrawRequest(sequence)
		kindCounts[request.Kind]++
		if request.Key == 0 {
			hottestKeyCounts[request.Kind]++
		}
	}
	require.InDeltaSlice(t, []int{80_000, 12_000, 20_000, 0, 0, 0, 0, 0}, kindCounts[:], 500)
	// The sum of k^-0.99 for k from 1 to 20,000 is 10.99.
	require.InEpsilon(t, 80_000/10.99, hottestKeyCounts[history.Get], 0.05)
	require.Less(t, hottestKeyCounts[history.Put], 5)
}

func TestRangesLieInsideLargeKeys(t *testing.T) {
	workload := lookupWorkload(t, "layers")
	sampler, rangeCount := NewSampler(workload), 0
	for sequence := range uint64(11_200) {
		if request := sampler.DrawRequest(sequence); request.RangeLength > 0 {
			rangeCount++
			require.GreaterOrEqual(t, int(request.Key), workload.KeyCount)
			require.LessOrEqual(t, request.RangeOffset+request.RangeLength, workload.GetContent(request.Key, 1).Size)
		}
	}
	require.InDelta(t, 4000, rangeCount, 200)
}

func TestSizesAreLogNormal(t *testing.T) {
	workload := lookupWorkload(t, "tiles")
	var sizes []int64
	for writeID := range uint32(100_000) {
		sizes = append(sizes, workload.GetContent(0, writeID).Size)
	}
	slices.Sort(sizes)
	require.Equal(t, []int64{1 << 10, 256 << 10}, []int64{sizes[0], sizes[len(sizes)-1]})
	require.InEpsilon(t, 16384, sizes[50_000], 0.02)
	require.InEpsilon(t, 16384*2.2255, sizes[84_134], 0.02) // one standard deviation: e^0.8
}

func TestContentIsIncompressible(t *testing.T) {
	content := lookupWorkload(t, "layers").GetContent(0, 1)
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestSpeed)
	require.NoError(t, err)
	for offset := int64(0); offset < content.Size; {
		length, err := writer.Write(content.GetSegment(offset))
		require.NoError(t, err)
		offset += int64(length)
	}
	require.NoError(t, writer.Close())
	require.Greater(t, int64(compressed.Len()), content.Size*95/100)
}

func TestParseOverrides(t *testing.T) {
	sizes, err := ParseSizes("1GiB", Sizes{Sigma: 1})
	require.NoError(t, err)
	require.Equal(t, Sizes{Median: 1 << 30, Min: 1 << 30, Max: 1 << 30}, sizes)
	sizes, err = ParseSizes("median=1KiB,sigma=2,min=100", sizes)
	require.NoError(t, err)
	require.Equal(t, Sizes{Median: 1024, Sigma: 2, Min: 100, Max: 1 << 30}, sizes)
	_, err = ParseSizes("6GiB", sizes)
	require.ErrorContains(t, err, "at most 5GiB")
	_, err = ParseMix("get=1,list=2")
	require.ErrorContains(t, err, `field "list=2"`)

	workload := lookupWorkload(t, "tiles")
	workload.Mix, workload.KeyCount, workload.KeyPrefix = Mix{}, 0, "a b"
	for _, parameter := range []string{"mix=", "key_count=0", "key_prefix="} {
		require.ErrorContains(t, workload.Validate(), parameter)
	}
}

func TestGuidedSearchMatchesWholeSearch(t *testing.T) {
	for _, d := range []distribution{newZipf(1, 1), newZipf(10_000, 0.9), newZipf(1000, 3), newWeighted([]float64{0, 1, 0, 2, 0})} {
		guided, whole := splitMix(1), splitMix(1)
		for range 10_000 {
			expected, _ := slices.BinarySearch(d.cumulative, whole.drawFraction()*d.cumulative[d.count-1])
			require.Equal(t, expected, d.drawIndex(&guided))
		}
	}
}
