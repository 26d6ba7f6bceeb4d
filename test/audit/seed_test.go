package audit

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
)

var faultSeed = flag.Uint64("seed", rand.Uint64(), "seed of the faults; the default differs in each run")

// newFaultRandom returns a generator that depends only on -seed and the name of t, so a test that runs alone
// gets the same faults. The requests of the load depend on the scheduling of its clients, and are not seeded.
func newFaultRandom(t *testing.T) *rand.Rand {
	t.Logf("-seed=%d repeats the faults of this test", *faultSeed)
	return rand.New(rand.NewPCG(*faultSeed, xxhash.Sum64String(t.Name())))
}

func (c *cluster) shuffleServers() { c.shuffleNames(c.servers) }

func (c *cluster) shuffleNames(names []string) {
	c.faultRandom.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
}

func (c *cluster) pickElement(elements []string) string {
	return elements[c.faultRandom.IntN(len(elements))]
}

func (c *cluster) pickDuration(limit time.Duration) time.Duration {
	return time.Duration(c.faultRandom.Int64N(int64(limit)))
}
