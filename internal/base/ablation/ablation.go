// Package ablation holds the run-time switches and stage timers of an experiment.
package ablation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var values [128]atomic.Int64

// Get returns the value of the switch name, or 0.
func Get(name byte) int64 { return values[name].Load() }

// GetMicroseconds returns the value of the switch name as a duration.
func GetMicroseconds(name byte) time.Duration { return time.Duration(Get(name)) * time.Microsecond }

var stages [128]struct {
	sum, count atomic.Int64
	_          [112]byte
}

// Observe records one duration of the stage name.
func Observe(name byte, duration time.Duration) {
	stages[name].sum.Add(int64(duration))
	stages[name].count.Add(1)
}

// Sample is Observe for one call in 64.
func Sample(name byte, duration time.Duration) {
	if rand.Uint32()%64 == 0 {
		Observe(name, duration)
	}
}

func init() {
	path := os.Getenv("ABLATION_FILE")
	if path == "" || len(os.Args) < 2 {
		return
	}
	go func() {
		initial := runtime.GOMAXPROCS(0)
		for ; ; time.Sleep(100 * time.Millisecond) {
			text, _ := os.ReadFile(path)
			if len(text) == 0 {
				continue
			}
			var next [128]int64
			for field := range strings.SplitSeq(string(text), ",") {
				if field != "" {
					next[field[0]], _ = strconv.ParseInt(field[1:], 10, 64)
				}
			}
			for index := range next {
				if values[index].Load() != next[index] {
					values[index].Store(next[index])
				}
			}
			if name, exists := map[string]byte{"proxy": 'P', "storage": 'Q'}[os.Args[1]]; exists {
				if next[name] == 0 {
					next[name] = int64(initial)
				}
				runtime.GOMAXPROCS(int(next[name]))
			}
			if os.Args[1] == "proxy" {
				var report []byte
				for index := range stages {
					if count := stages[index].count.Load(); count > 0 {
						report = fmt.Appendf(report, "%c %d %d\n", index, stages[index].sum.Load(), count)
					}
				}
				name := fmt.Sprintf("%s.%d", path, os.Getpid())
				os.WriteFile(name+".new", report, 0o600)
				os.Rename(name+".new", name)
			}
		}
	}()
}
