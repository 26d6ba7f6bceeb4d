// Package ablation has run-time switches for an experiment. $ABLATION_FILE holds their values.
package ablation

import (
	"cmp"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var values [128]atomic.Int64

// Get returns the value of a switch, or 0.
func Get(name byte) int64 { return values[name].Load() }

// GetMicros is Get for a duration.
func GetMicros(name byte) time.Duration { return time.Duration(Get(name)) * time.Microsecond }

func init() {
	path := os.Getenv("ABLATION_FILE")
	role := append(os.Args, "")[1]
	if path == "" || role != "proxy" && role != "storage" && role != "storage-host" {
		return
	}
	defaultCount, previous := runtime.GOMAXPROCS(0), ""
	go func() {
		for range time.Tick(200 * time.Millisecond) {
			data, _ := os.ReadFile(path)
			if string(data) == previous {
				continue
			}
			previous = string(data)
			var next [128]int64
			for _, field := range strings.Split(strings.TrimSpace(previous), ",") {
				if field != "" {
					next[field[0]], _ = strconv.ParseInt(field[1:], 10, 64)
				}
			}
			for name, value := range next {
				values[name].Store(value)
			}
			if role == "proxy" {
				runtime.GOMAXPROCS(cmp.Or(int(Get('p')), defaultCount))
			}
		}
	}()
}
