package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"ecstore/internal/base/format"
)

// versionStream is the second half of the state of the generator of a seed's upgrade. The upgrade has its own
// generator so that it does not shift the other random numbers of the seed.
const versionStream = 0x7e45

// upgrade describes the rise of the cluster version from 3 to 4. With the zero value, the whole run has version 4.
type upgrade struct {
	// startTime is when the first process adopts version 4.
	startTime time.Duration
	// delays holds, by process index, how much later each process adopts it, as with a map that arrives late.
	delays []time.Duration
	// awaitsRepair is control.Settings.AwaitsUpgradeRepair. Only scripts set it.
	awaitsRepair bool
}

// noUpgrade keeps the whole run at version 3.
var noUpgrade = upgrade{startTime: math.MaxInt64}

// drawUpgrade gives a quarter of the seeds version 3, a quarter a rise during the run, and the others version 4.
func drawUpgrade(seed uint64, processCount int) upgrade {
	random := rand.New(rand.NewPCG(seed, versionStream))
	switch random.IntN(4) {
	case 0:
		return noUpgrade
	case 1:
		latestStart := drawOne(random, 20*time.Millisecond, time.Second, 10*time.Second, time.Minute)
		maxDelay := drawOne(random, time.Millisecond, 100*time.Millisecond, 10*time.Second)
		rise := upgrade{startTime: 1 + time.Duration(random.Int64N(int64(latestStart)))}
		for range processCount {
			rise.delays = append(rise.delays, time.Duration(random.Int64N(int64(maxDelay))))
		}
		return rise
	default:
		return upgrade{}
	}
}

// getClusterVersion returns the cluster version that p has adopted. It never decreases.
func (p *process) getClusterVersion() format.Version { return p.getClusterVersionAt(p.cluster.now) }

func (p *process) getClusterVersionAt(at time.Duration) format.Version {
	rise := &p.cluster.upgrade
	elapsed := at - rise.startTime
	if elapsed < 0 || p.index < len(rise.delays) && elapsed < rise.delays[p.index] {
		return format.Version3
	}
	return format.Version4
}

func (p *process) usesFormat4() bool { return p.getClusterVersion() >= format.Version4 }
