// Package crc computes the CRC of a concatenation from the CRCs of its pieces.
package crc

import "hash/crc32"

// Polynomial describes a CRC whose bits are reflected, so that the highest is the coefficient of
// x^0, and whose initial value equals its final XOR.
type Polynomial struct {
	reflected uint64
	width     int
}

// The polynomials in use.
var (
	IEEE       = &Polynomial{crc32.IEEE, 32}
	Castagnoli = &Polynomial{crc32.Castagnoli, 32}
	NVME       = &Polynomial{0x9a6c9329ac4bc9b5, 64}
)

// Combine returns the CRC of the concatenation of two byte strings, given the CRC of each and the
// size of the second. The CRC of no bytes is 0.
func (p *Polynomial) Combine(first, second uint64, secondSize int64) uint64 {
	// Appending one byte multiplies the first CRC by x^8.
	for factor := uint64(1) << (p.width - 1 - 8); secondSize > 0; secondSize >>= 1 {
		if secondSize&1 != 0 {
			first = p.multiplyModulo(first, factor)
		}
		factor = p.multiplyModulo(factor, factor)
	}
	return first ^ second
}

// multiplyModulo returns a*b modulo p.
func (p *Polynomial) multiplyModulo(a, b uint64) (product uint64) {
	for a <<= 64 - p.width; a != 0; a <<= 1 {
		product ^= b & -(a >> 63)
		b = b>>1 ^ p.reflected&-(b&1)
	}
	return product
}
