package diskio

import (
	"fmt"
	"hash/crc32"

	"ecstore/internal/storage/engine/diskformat"
)

var Castagnoli = crc32.MakeTable(crc32.Castagnoli)

func FinishDecoding(reader *diskformat.Reader, subject string) error {
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: a %s has a valid checksum, but this release cannot decode it: %w", ErrUnknownFormat, subject, err)
	}
	return nil
}

func PackFlag(isSet bool, flag uint8) uint8 {
	if isSet {
		return flag
	}
	return 0
}
