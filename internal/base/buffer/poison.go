package buffer

// poisonByte fills released slices in builds with invariants, so that a use after Put fails a checksum,
// a comparison or the race detector.
const poisonByte = 0xDB

func FillWithPoison(data []byte) {
	if len(data) == 0 {
		return
	}
	data[0] = poisonByte
	for length := 1; length < len(data); length *= 2 {
		copy(data[length:], data[:length])
	}
}
