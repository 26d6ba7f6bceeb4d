package workload

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"ecstore/internal/tools/bench/fields"
)

// ByteCount is a flag value that accepts sizes such as 100, 16KiB and 2MB.
type ByteCount int64

// Set implements flag.Value.
func (b *ByteCount) Set(text string) error {
	count, err := humanize.ParseBytes(text)
	if err != nil || count > MaxObjectSize {
		return fmt.Errorf("size %q must be a byte count such as 16KiB, at most 5GiB", text)
	}
	*b = ByteCount(count)
	return nil
}

func (b *ByteCount) String() string { return strconv.FormatInt(int64(*b), 10) }

// Type names the value in a flag's usage line.
func (b *ByteCount) Type() string { return "bytes" }

// ParseSizes parses "SIZE" or "median=SIZE,sigma=NUMBER,min=SIZE,max=SIZE".
// Omitted fields keep their values from sizes.
func ParseSizes(text string, sizes Sizes) (Sizes, error) {
	if !strings.Contains(text, "=") {
		var size ByteCount
		err := size.Set(text)
		return Sizes{Median: int64(size), Min: int64(size), Max: int64(size)}, err
	}
	err := fields.Parse(text, fields.Setters{"median": (*ByteCount)(&sizes.Median).Set, "sigma": fields.SetFloat(&sizes.Sigma),
		"min": (*ByteCount)(&sizes.Min).Set, "max": (*ByteCount)(&sizes.Max).Set})
	return sizes, err
}

// ParseMix parses weights such as "get=80,put=12,tag=20". Omitted weights are 0.
func ParseMix(text string) (Mix, error) {
	var mix Mix
	err := fields.Parse(text, fields.Setters{"get": fields.SetFloat(&mix.Get), "put": fields.SetFloat(&mix.Put),
		"tag": fields.SetFloat(&mix.Tag), "delete": fields.SetFloat(&mix.Delete), "head": fields.SetFloat(&mix.Head),
		"put-if": fields.SetFloat(&mix.PutIf), "delete-if": fields.SetFloat(&mix.DeleteIf)})
	return mix, err
}
