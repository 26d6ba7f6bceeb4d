// Package ablation switches between variants of the protocol by the wall clock, for scripts/compare-variants.
package ablation

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// The variants.
const (
	Unchanged = iota
	AlwaysProbe
	NoSpareVote
	TenTagProposals
	DuplicateConfirms
	NineVotes
	FourteenTagProposals
	variantCount
)

const window, settlingTime = 400 * time.Millisecond, 80 * time.Millisecond

var (
	variant atomic.Int64
	// RequestCount counts the S3 requests.
	RequestCount atomic.Int64
)

// IsActive reports whether candidate is the present variant.
func IsActive(candidate int64) bool { return variant.Load() == candidate }

func init() {
	if directory := os.Getenv("ABLATION_DIRECTORY"); directory != "" && len(os.Args) > 1 && os.Args[1] == "proxy" {
		file, _ := os.Create(fmt.Sprint(directory, "/", os.Getpid()))
		go switchVariants(file)
	}
}

func switchVariants(file *os.File) {
	for {
		index := time.Now().UnixNano() / int64(window)
		// The step changes with each cycle, so that every variant follows every other.
		variant.Store(index % variantCount * (1 + index/variantCount%(variantCount-1)) % variantCount)
		time.Sleep(settlingTime)
		start, count := time.Now(), RequestCount.Load()
		time.Sleep(time.Until(time.Unix(0, (index+1)*int64(window))))
		fmt.Fprintln(file, index, variant.Load(), float64(RequestCount.Load()-count)/time.Since(start).Seconds())
	}
}
