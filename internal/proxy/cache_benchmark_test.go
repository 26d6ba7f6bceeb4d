package proxy

import (
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"ecstore/internal/base/buffer"
)

// BenchmarkFullCache reads 3 million tiles of 2.5 KiB with a Zipf exponent of 0.9, and then times a collection.
// It needs about -benchtime 5000000x.
func BenchmarkFullCache(b *testing.B) {
	c, random, hitCount := newCache(1<<30, time.Hour), rand.New(rand.NewPCG(1, 1)), 0
	body := make([]byte, 2560)
	for b.Loop() {
		key := "bucket/tiles/" + strconv.Itoa(int(math.Pow(random.Float64()*(math.Pow(3e6, 0.1)-1)+1, 10)))
		if c.find(key) != nil {
			hitCount++
			continue
		}
		if !c.admitKey(key) {
			continue
		}
		state := buildState(1)
		state.Marker.Attributes, state.Values = strings.Clone(key), [...]string{strings.Clone(key), strings.Clone(key)}
		c.insert(key, state, buffer.NewShared(body))
	}
	runtime.GC()
	start := time.Now()
	runtime.GC()
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "collection-ms")
	b.ReportMetric(100*float64(hitCount)/float64(b.N), "hit-percent")
	runtime.KeepAlive(c)
}
