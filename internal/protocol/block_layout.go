package protocol

// BlockLayoutFlag is set in the number of a part whose bytes are arranged in blocks. It needs format 4. The checksum of every
// chunk covers the number, so a reader that assumes the other layout verifies no chunk. See docs/formats/erasure-coding.md.
const BlockLayoutFlag uint32 = 1 << 31

// HasBlocks reports whether the parts have BlockLayoutFlag.
func (r PartRun) HasBlocks() bool { return r.FirstNumber&BlockLayoutFlag != 0 }
