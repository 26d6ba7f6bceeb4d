package workload

import (
	"math"
	"math/bits"
	"slices"

	"ecstore/internal/tools/bench/history"
)

// Request is an operation to perform. RangeLength is zero for a whole object.
type Request struct {
	Kind                     history.Kind
	Key                      uint32
	RangeOffset, RangeLength int64
}

// Sampler maps a sequence number to a request. It has no mutable state, so the
// requests depend on the seed alone and not on which goroutine draws them.
type Sampler struct {
	workload  *Workload
	kinds     distribution
	keys      [history.KindCount]distribution
	largeKeys distribution
}

// NewSampler returns the sampler of a valid workload. Key 0 is the most popular
// key for every kind of operation.
func NewSampler(workload *Workload) *Sampler {
	reads, writes := newZipf(workload.KeyCount, workload.ReadSkew), newZipf(workload.KeyCount, workload.WriteSkew)
	return &Sampler{
		workload: workload,
		kinds:    newWeighted(workload.Mix.listWeights()),
		keys: [history.KindCount]distribution{history.Get: reads, history.Head: reads, history.Put: writes,
			history.Delete: writes, history.PutIfMatch: writes, history.DeleteIfMatch: writes,
			history.UpdateTags: newZipf(workload.KeyCount, workload.TagSkew)},
		largeKeys: newZipf(workload.LargeKeyCount, workload.ReadSkew),
	}
}

// DrawRequest returns the request with the given sequence number.
func (s *Sampler) DrawRequest(sequence uint64) Request {
	random := splitMix(hashPair(s.workload.Seed, sequence))
	kind := history.Kind(s.kinds.drawIndex(&random))
	request := Request{Kind: kind, Key: uint32(s.keys[kind].drawIndex(&random))}
	if kind != history.Get || random.drawFraction() >= s.workload.RangeFraction {
		return request
	}
	// The range starts inside every version that the key can have.
	minimumSize := s.workload.Sizes.Min
	if s.workload.LargeKeyCount > 0 {
		request.Key = uint32(s.workload.KeyCount + s.largeKeys.drawIndex(&random))
		minimumSize = s.workload.LargeSize
	}
	request.RangeLength = s.workload.RangeSize
	request.RangeOffset = int64(random.drawFraction() * float64(max(minimumSize-request.RangeLength, 0)+1))
	return request
}

// distribution draws an index below count. It is uniform if cumulative is nil.
type distribution struct {
	count      int
	cumulative []float64
	// guide[i] is the result for the fraction i/(len(guide)-1). It saves most cache misses of the search.
	guide []int32
}

func newWeighted(weights []float64) distribution {
	for index := 1; index < len(weights); index++ {
		weights[index] += weights[index-1]
	}
	// With a power of two, the multiplication in drawIndex is exact.
	intervalCount, index := 1<<bits.Len(uint(len(weights)/16)), int32(0)
	guide := make([]int32, intervalCount+1)
	for interval := range guide {
		for weights[index] < float64(interval)/float64(intervalCount)*weights[len(weights)-1] {
			index++
		}
		guide[interval] = index
	}
	return distribution{len(weights), weights, guide}
}

// newZipf tabulates the distribution, because rand.Zipf needs an exponent above 1.
func newZipf(count int, skew float64) distribution {
	if skew == 0 || count == 0 {
		return distribution{count: count}
	}
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -skew)
	}
	return newWeighted(weights)
}

func (d *distribution) drawIndex(random *splitMix) int {
	if d.cumulative == nil {
		return int(random.drawFraction() * float64(d.count))
	}
	fraction := random.drawFraction()
	bounds := d.guide[int(fraction*float64(len(d.guide)-1)):]
	offset, _ := slices.BinarySearch(d.cumulative[bounds[0]:bounds[1]], fraction*d.cumulative[d.count-1])
	return int(bounds[0]) + offset
}

// splitMix is the SplitMix64 generator, which unlike those of math/rand can be
// seeded per request without an allocation.
type splitMix uint64

func (s *splitMix) drawUint64() uint64 {
	*s += 0x9e3779b97f4a7c15
	value := uint64(*s)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// drawFraction returns a value in the open interval (0, 1).
func (s *splitMix) drawFraction() float64 { return (float64(s.drawUint64()>>12) + 0.5) / (1 << 52) }

func hashPair(first, second uint64) uint64 {
	random := splitMix(first)
	random = splitMix(random.drawUint64() ^ second)
	return random.drawUint64()
}
