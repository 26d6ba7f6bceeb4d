package main

import (
	"fmt"
	"math"
	"time"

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

func parseExpiry(value string, now time.Time) (time.Time, error) {
	expiry, err := time.Parse(time.RFC3339, value)
	if duration, durationError := time.ParseDuration(value); durationError == nil && duration >= time.Second {
		expiry, err = now.Add(duration).Round(time.Second), nil
	}
	if err != nil || !expiry.After(now) || expiry.UTC().Year() > 9999 {
		return time.Time{}, fmt.Errorf("--expires %q is neither a positive duration such as 720h nor a future time such as %s",
			value, now.UTC().AddDate(0, 1, 0).Format(time.RFC3339))
	}
	return expiry.UTC(), nil
}
