// Package workload defines the benchmark workloads: which operations run on
// which keys, and the bytes of every object version.
package workload

import (
	"errors"
	"fmt"
	"math"
	"regexp"
)

// MaxObjectSize is the limit of a single S3 PUT.
const MaxObjectSize = 5 << 30

const maxKeyCount = 1 << 30

// Sizes is a log-normal size distribution, clipped to [Min, Max].
type Sizes struct {
	Median int64   `json:"median"`
	Sigma  float64 `json:"sigma"`
	Min    int64   `json:"min"`
	Max    int64   `json:"max"`
}

// Dataset determines the name and the content of every object. It is saved with
// a history, because a later run needs it to verify the objects.
type Dataset struct {
	Bucket    string `json:"bucket"`
	KeyPrefix string `json:"key_prefix"`
	// Nonce distinguishes this dataset's objects from those of earlier runs.
	Nonce    uint64 `json:"nonce,string"`
	KeyCount int    `json:"key_count"`
	Sizes    Sizes  `json:"sizes"`
	// Large keys follow the ordinary ones. They are written once and read by range.
	LargeKeyCount int   `json:"large_key_count"`
	LargeSize     int64 `json:"large_size"`
}

// Mix holds the relative weight of each kind of operation.
type Mix struct {
	Get    float64 `json:"get"`
	Put    float64 `json:"put"`
	Tag    float64 `json:"tag"`
	Delete float64 `json:"delete"`
	Head   float64 `json:"head"`
	// PutIf and DeleteIf are a HEAD and then a change on the condition that its result is still current.
	PutIf    float64 `json:"put_if,omitempty"`
	DeleteIf float64 `json:"delete_if,omitempty"`
}

// IsConditional reports whether m has conditional changes.
func (m Mix) IsConditional() bool { return m.PutIf > 0 || m.DeleteIf > 0 }

// Workload is a dataset and the traffic on it. A skew is a Zipf exponent, and 0 is uniform.
type Workload struct {
	Name string `json:"name"`
	Dataset
	Mix       Mix     `json:"mix"`
	ReadSkew  float64 `json:"read_skew"`
	WriteSkew float64 `json:"write_skew"`
	TagSkew   float64 `json:"tag_skew"`
	// RangeFraction of the GETs ask for RangeSize bytes, from a large key if there is one.
	RangeFraction float64 `json:"range_fraction"`
	RangeSize     int64   `json:"range_size"`
	Seed          uint64  `json:"seed"`
}

// Names lists the predefined workloads.
var Names = []string{"atlas", "share", "tiles", "contended", "cold", "layers", "rerender"}

var smallTileSizes = Sizes{Median: 2 << 10, Sigma: 0.8, Min: 100, Max: 128 << 10}

// Lookup returns the predefined workload called name.
func Lookup(name string) (Workload, error) {
	workload := Workload{
		Name: name, Mix: Mix{Get: 80, Put: 12, Tag: 20}, RangeSize: 256 << 10, Seed: 1,
		Dataset: Dataset{Bucket: "bench", KeyPrefix: name + "/", KeyCount: 20_000, LargeSize: 256 << 20,
			Sizes: Sizes{Median: 16 << 10, Sigma: 0.8, Min: 1 << 10, Max: 256 << 10}},
	}
	switch name {
	case "atlas":
		workload.KeyCount, workload.Sizes = 3_000_000, smallTileSizes
		workload.ReadSkew, workload.WriteSkew, workload.TagSkew = 0.9, 0.5, 0.6
	case "share":
		workload.KeyCount, workload.Sizes = 47_000_000, smallTileSizes
	case "tiles":
		workload.ReadSkew, workload.TagSkew = 0.99, 0.6
	case "contended":
		workload.ReadSkew, workload.WriteSkew, workload.TagSkew = 0.99, 0.99, 0.99
	case "cold":
		workload.KeyCount = 480_000 // 10 GiB, ten times the default proxy cache
	case "rerender":
		// This is the load of the viewers. The renderer is a bench.Writers.
		workload.KeyCount, workload.Sizes = 200_000, smallTileSizes
		workload.Mix, workload.ReadSkew = Mix{Get: 1}, 0.9
	case "layers":
		workload.ReadSkew, workload.WriteSkew, workload.TagSkew = 0.8, 0.8, 0.8
		workload.KeyCount, workload.LargeKeyCount, workload.RangeFraction = 500, 4, 0.5
		workload.Sizes = Sizes{Median: 2_000_000, Min: 2_000_000, Max: 2_000_000}
	default:
		return Workload{}, fmt.Errorf("unknown workload %q: expected one of %v", name, Names)
	}
	return workload, nil
}

// Names are limited to characters that need no escaping in a URL or a signature.
var (
	bucketPattern    = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	keyPrefixPattern = regexp.MustCompile(`^[A-Za-z0-9/._-]{0,900}$`)
)

// Validate returns an error that names every invalid parameter.
func (w *Workload) Validate() error {
	var problems []error
	require := func(valid bool, format string, values ...any) {
		if !valid {
			problems = append(problems, fmt.Errorf(format, values...))
		}
	}
	require(bucketPattern.MatchString(w.Bucket), "bucket=%q must match %s", w.Bucket, bucketPattern)
	require(keyPrefixPattern.MatchString(w.KeyPrefix), "key_prefix=%q must match %s", w.KeyPrefix, keyPrefixPattern)
	require(w.KeyCount >= 1 && w.KeyCount <= maxKeyCount, "key_count=%d must be from 1 to %d", w.KeyCount, maxKeyCount)
	require(w.LargeKeyCount >= 0 && w.LargeKeyCount <= maxKeyCount, "large_key_count=%d must be from 0 to %d", w.LargeKeyCount, maxKeyCount)
	require(1 <= w.Sizes.Min && w.Sizes.Min <= w.Sizes.Median && w.Sizes.Median <= w.Sizes.Max && w.Sizes.Max <= MaxObjectSize,
		"sizes must satisfy 1 <= min=%d <= median=%d <= max=%d <= %d", w.Sizes.Min, w.Sizes.Median, w.Sizes.Max, MaxObjectSize)
	require(w.LargeSize >= 1 && w.LargeSize <= MaxObjectSize, "large_size=%d must be from 1 to %d", w.LargeSize, MaxObjectSize)
	require(w.RangeSize >= 1 && w.RangeSize <= MaxObjectSize, "range_size=%d must be from 1 to %d", w.RangeSize, MaxObjectSize)
	require(w.RangeFraction >= 0 && w.RangeFraction <= 1, "range_fraction=%g must be from 0 to 1", w.RangeFraction)
	require(areNonNegative(w.Sizes.Sigma, w.ReadSkew, w.WriteSkew, w.TagSkew),
		"sigma=%g, read_skew=%g, write_skew=%g and tag_skew=%g must not be negative", w.Sizes.Sigma, w.ReadSkew, w.WriteSkew, w.TagSkew)
	require(areNonNegative(w.Mix.listWeights()...) && w.Mix != Mix{}, "mix=%+v needs a positive weight and no negative one", w.Mix)
	require(!w.Mix.IsConditional() || w.Sizes.Min >= headerSize,
		"put-if and delete-if need a minimum size of %d, so that each version has its own ETag; got min=%d", headerSize, w.Sizes.Min)
	return errors.Join(problems...)
}

func areNonNegative(values ...float64) bool {
	for _, value := range values {
		if value < 0 || math.IsNaN(value) || math.IsInf(value, 0) {
			return false
		}
	}
	return true
}

// listWeights returns the weights indexed by history.Kind.
func (m Mix) listWeights() []float64 {
	return []float64{m.Get, m.Put, m.Tag, m.Delete, m.Head, m.PutIf, m.DeleteIf}
}

// CountKeys returns the number of ordinary and large keys together.
func (d *Dataset) CountKeys() int { return d.KeyCount + d.LargeKeyCount }
