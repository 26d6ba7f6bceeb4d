package main

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// byteSize is a flag value that accepts a number of bytes with an optional unit, such as 64MiB.
type byteSize int64

func (b *byteSize) String() string { return formatBytes(int64(*b)) }

func (b *byteSize) Type() string { return "bytes" }

func (b *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 4096 or 64MiB", text)
	}
	*b = byteSize(size)
	return nil
}

func formatBytes(size int64) string { return humanize.IBytes(uint64(size)) }

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
