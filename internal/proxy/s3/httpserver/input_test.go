package httpserver

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInputKeepsItsBytesAcrossReleases(t *testing.T) {
	expected := make([]byte, 1<<20)
	source := rand.NewChaCha8([32]byte{})
	source.Read(expected)
	random := rand.New(source)
	var segments []io.Reader
	for rest := expected; len(rest) > 0; {
		length := min(1+random.IntN(3*1536), len(rest))
		segments, rest = append(segments, bytes.NewReader(rest[:length])), rest[length:]
	}
	in := input{stream: io.MultiReader(segments...)}
	var actual []byte
	for in.fillBuffer() == nil {
		for range random.IntN(3) {
			data := make([]byte, random.IntN(2*1536))
			read := []func([]byte) (int, error){in.getReader().Read, in.readUnbuffered}[random.IntN(2)]
			count, _ := read(data)
			actual = append(actual, data[:count]...)
			in.releaseEmptyReader()
		}
	}
	require.True(t, bytes.Equal(expected, actual))
	require.Nil(t, in.reader, "a connection that waits for data holds a reader")
}
