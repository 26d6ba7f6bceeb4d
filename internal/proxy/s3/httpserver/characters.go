package httpserver

import (
	"encoding/binary"
	"math/bits"
	"unicode"

	"golang.org/x/net/http/httpguts"
)

// lowerCaseTokens maps each character of a token to its lower case, and every other byte to 0.
var lowerCaseTokens = func() (table [256]byte) {
	for character := range rune(len(table)) {
		if httpguts.IsTokenRune(character) {
			table[character] = byte(unicode.ToLower(character))
		}
	}
	return table
}()

// normalizeName converts the token at the start of line to lower case, and returns its length.
func normalizeName(line []byte) (length int) {
	for index, character := range line {
		lowerCase := lowerCaseTokens[character]
		if lowerCase == 0 {
			return index
		}
		line[index] = lowerCase
	}
	return len(line)
}

// findControlCharacter returns the first index from offset on at which text has a byte below 0x20 or 0x7f, or else len(text).
func findControlCharacter(text []byte, offset int) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; offset+8 <= len(text); offset += 8 {
		// A borrow can only mark a byte that follows a true match.
		word := binary.LittleEndian.Uint64(text[offset:])
		if matches := ((word - 0x20*ones) | ((word ^ 0x7f*ones) - ones)) &^ word & highBits; matches != 0 {
			return offset + bits.TrailingZeros64(matches)/8
		}
	}
	for offset < len(text) && text[offset] >= 0x20 && text[offset] != 0x7f {
		offset++
	}
	return offset
}
