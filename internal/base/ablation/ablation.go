// Package ablation has run-time switches for an experiment. $ABLATION_FILE holds their values.
package ablation

import (
	"ecstore/internal/base/cpuload"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var Meter cpuload.Meter
var MaxMicros, AllSlackMicros, MinPercent, ForceChangeLane, CommitMicros, SweepMicros, SlackMicros, RawRead, ServerThreads, ProxyThreads, PromptReplies atomic.Int64

func init() {
	path := os.Getenv("ABLATION_FILE")
	role := append(os.Args, "")[1]
	if path == "" || role != "proxy" && role != "storage" {
		return
	}
	entries, _ := os.ReadDir("/proc/self/task")
	var ids []int
	for _, entry := range entries {
		if id, _ := strconv.Atoi(entry.Name()); id > os.Getpid() {
			ids = append(ids, id)
		}
	}
	switches := map[string]*atomic.Int64{"m": &MaxMicros, "a": &AllSlackMicros, "u": &MinPercent, "l": &ForceChangeLane, "c": &CommitMicros, "s": &SweepMicros, "k": &SlackMicros, "r": &RawRead, "t": &ServerThreads, "p": &ProxyThreads, "q": &PromptReplies}
	defaultCount, previous := runtime.GOMAXPROCS(0), ""
	go func() {
		for range time.Tick(300 * time.Millisecond) {
			data, _ := os.ReadFile(path)
			if string(data) == previous {
				continue
			}
			previous = string(data)
			for _, value := range switches {
				value.Store(0)
			}
			for _, field := range strings.Split(strings.TrimSpace(previous), ",") {
				if field != "" && switches[field[:1]] != nil {
					value, _ := strconv.ParseInt(field[1:], 10, 64)
					switches[field[:1]].Store(value)
				}
			}
			count := ServerThreads.Load()
			if role == "proxy" {
				count = ProxyThreads.Load()
			} else if len(ids) > 0 {
				syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(max(AllSlackMicros.Load(), 50)*1000), 0)
				if err := os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", slices.Min(ids)), fmt.Append(nil, max(SlackMicros.Load(), AllSlackMicros.Load(), 50)*1000), 0); err != nil {
					fmt.Fprintln(os.Stderr, "timer slack:", err)
				}
			}
			if count == 0 {
				count = int64(defaultCount)
			}
			runtime.GOMAXPROCS(int(count))
		}
	}()
}
