package rpc

import (
	"bytes"
	"encoding/hex"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeTestFrame(t testing.TB, kind frameKind, callID uint64, payload []byte) []byte {
	draft, err := encodeDraft(Bytes(payload), headerSize)
	require.NoError(t, err)
	return draft.finishFrame(kind, callID)
}

func TestFrameEncodingMatchesWireVersion1(t *testing.T) {
	require.Equal(t, "0400000102000000010000005204907d74696c65", hex.EncodeToString(encodeTestFrame(t, kindRequest, 1<<32|2, []byte("tile"))))
}

// encodeTestGroup returns a group of replies with the given payloads.
func encodeTestGroup(t testing.TB, payloads ...[]byte) []byte {
	l := link{}
	for index, payload := range payloads {
		draft, err := encodeDraft(Bytes(payload), headerSize)
		require.NoError(t, err)
		l.enqueueLocked(draft, kindReply, uint64(index))
	}
	l.sealTailLocked()
	return bytes.Join(l.queue, nil)
}

func TestNoSingleBitErrorYieldsAFrame(t *testing.T) {
	payload := []byte("payload")
	for _, encoded := range [][]byte{encodeTestFrame(t, kindReply, 42, payload), encodeTestGroup(t, payload, nil, payload)} {
		// The trailing bytes complete the frames whose size field the error has increased.
		stream := append(bytes.Clone(encoded), make([]byte, MaxMessageSize)...)
		for bit := range 8 * len(encoded) {
			stream[bit/8] ^= 1 << (bit % 8)
			_, err := (&frameReader{data: stream}).takeFrame(new(frame))
			require.ErrorIs(t, err, ErrProtocol, "bit=%d", bit)
			stream[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestFrameMustEndInsideItsGroup(t *testing.T) {
	group := encodeTestGroup(t, nil, nil, nil)
	for _, payloadSize := range []byte{1, headerSize + 1} {
		group[headerSize+sizeOffset] = payloadSize
		finishGroup(group, 2*headerSize)
		_, err := reencodeStream(t, bytes.Repeat(group, 2), defaultReadSize)
		require.ErrorIs(t, err, ErrProtocol, "payload_size=%d", payloadSize)
	}
}

func TestGroupsSurviveAnySplitOfTheStream(t *testing.T) {
	payloads := [][]byte{[]byte("first"), nil, make([]byte, firstChunkSize), make([]byte, minAttachSize), []byte("last"), nil}
	var expected []byte
	for index, payload := range payloads {
		expected = append(expected, encodeTestFrame(t, kindReply, uint64(index), payload)...)
	}
	for _, readSize := range []int{1, headerSize + 1, 5000, defaultReadSize} {
		actual, err := reencodeStream(t, bytes.Repeat(encodeTestGroup(t, payloads...), 3), readSize)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, bytes.Repeat(expected, 3), actual, "read_size=%d", readSize)
	}
}

// reencodeStream passes stream through a frameReader in reads of at most
// readSize bytes, and returns the encoding of the frames before the first error.
func reencodeStream(t *testing.T, stream []byte, readSize int) (reencoded []byte, err error) {
	var reader frameReader
	source := bytes.NewReader(stream)
	for err == nil {
		var next frame
		var ok bool
		ok, err = reader.takeFrame(&next)
		if ok {
			reencoded = append(reencoded, encodeTestFrame(t, next.kind, next.callID, next.payload)...)
		} else if err == nil {
			err = reader.fillBuffer(func(destination []byte) (int, error) {
				require.NotEmpty(t, destination)
				return source.Read(destination[:min(len(destination), readSize)])
			})
		}
	}
	return reencoded, err
}

func FuzzFrameReader(f *testing.F) {
	valid := encodeTestFrame(f, kindRequest, 1, []byte("request"))
	f.Add(valid, uint32(0), uint16(0))
	f.Add(encodeTestGroup(f, valid, nil, valid), uint32(0), uint16(7))
	f.Add(valid[:headerSize+1], uint32(defaultReadSize-headerSize), uint16(4000))
	f.Add(bytes.Repeat([]byte{0xff}, 40), uint32(3*defaultReadSize), uint16(65535))
	f.Fuzz(func(t *testing.T, suffix []byte, payloadSize uint32, readSize uint16) {
		payload := bytes.Repeat([]byte{0xa5}, int(payloadSize%(4*defaultReadSize)))
		prefix := bytes.Repeat(encodeTestFrame(t, kindReply, uint64(payloadSize), payload), 2)
		stream := append(bytes.Clone(prefix), suffix...)
		reencoded, err := reencodeStream(t, stream, 1+int(readSize)+len(payload)/64)
		if err != io.EOF {
			require.ErrorIs(t, err, ErrProtocol)
		}
		require.True(t, bytes.HasPrefix(reencoded, prefix), "a valid frame was lost")
		for offset := 0; offset < len(reencoded); offset += getFrameSize(reencoded[offset:]) {
			// A frame of a group differs in its flag and its checksum field.
			stream[offset+kindOffset] &^= groupFlag
			copy(stream[offset+checksumOffset:offset+headerSize], reencoded[offset+checksumOffset:])
		}
		require.True(t, bytes.HasPrefix(stream, reencoded), "a decoded frame is not in the input")
	})
}
