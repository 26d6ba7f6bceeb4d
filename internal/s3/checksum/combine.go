package checksum

import "encoding/binary"

// Combine returns the CRC of a concatenation from the CRCs of its two pieces, which have the same
// algorithm, and the length of the second. The zero Value stands for an empty first piece.
func Combine(first, second Value, secondLength int64) Value {
	algorithm := second.Algorithm
	// In reversed bit order, the highest bit is the coefficient of x^0.
	field := field{polynomial: algorithms[algorithm].polynomial, one: 1 << (8*algorithm.GetSize() - 1)}
	// Appending a byte multiplies the first CRC by x^8. Exponentiate by squaring.
	crc := first.getInteger()
	for power := field.one >> 8; secondLength > 0; secondLength >>= 1 {
		if secondLength&1 != 0 {
			crc = field.multiplyElements(crc, power)
		}
		power = field.multiplyElements(power, power)
	}
	digest := binary.BigEndian.AppendUint64(nil, crc^second.getInteger())
	return Value{algorithm, string(digest[8-algorithm.GetSize():])}
}

func (v Value) getInteger() uint64 {
	var padded [8]byte
	copy(padded[8-len(v.Digest):], v.Digest)
	return binary.BigEndian.Uint64(padded[:])
}

// field is the arithmetic of polynomials over GF(2) modulo a CRC's polynomial.
type field struct{ polynomial, one uint64 }

func (f field) multiplyElements(a, b uint64) (product uint64) {
	for bit := f.one; bit != 0; bit >>= 1 {
		if a&bit != 0 {
			product ^= b
		}
		b = b>>1 ^ f.polynomial*(b&1)
	}
	return product
}
