// Package crc computes the CRC of a concatenation from the CRCs of its pieces.
package crc

import (
	"hash/crc32"
	"math/bits"
)

// Polynomial describes a CRC whose bits are reflected, so that the highest is the coefficient of
// x^0, and whose initial value equals its final XOR.
type Polynomial struct {
	reflected uint64
	width     int
	// shiftFactors[i] is x^(8 * 2^i), by which appending 2^i bytes multiplies a CRC.
	shiftFactors [63]uint64
}

func newPolynomial(reflected uint64, width int) *Polynomial {
	p := &Polynomial{reflected: reflected, width: width}
	factor := uint64(1) << (width - 1 - 8)
	for i := range p.shiftFactors {
		p.shiftFactors[i], factor = factor, p.multiplyModulo(factor, factor)
	}
	return p
}

// The polynomials in use.
var (
	IEEE       = newPolynomial(crc32.IEEE, 32)
	Castagnoli = newPolynomial(crc32.Castagnoli, 32)
	NVME       = newPolynomial(0x9a6c9329ac4bc9b5, 64)
)

// Combine returns the CRC of the concatenation of two byte strings, given the CRC of each and the
// size of the second. The CRC of no bytes is 0.
func (p *Polynomial) Combine(first, second uint64, secondSize int64) uint64 {
	for size := uint64(secondSize); size != 0; size &= size - 1 {
		first = p.multiplyModulo(first, p.shiftFactors[bits.TrailingZeros64(size)])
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
