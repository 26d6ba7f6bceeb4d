package placement

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"ecstore/internal/base/format"

	"github.com/stretchr/testify/require"
)

func makeChangedMap(t testing.TB, base *Map) *Map {
	m := base.Clone()
	m.Version++
	require.NoError(t, m.AddNodes(makeNodes(len(m.Nodes), 1, 20)))
	m.Nodes[len(base.Nodes)].MaintenanceEnd = time.Unix(1800000000, 0).UTC()
	m.Advance(nil, nil)
	m.Moves[0].Copied = true
	m.Advance(nil, nil)
	m.Moves[0].Copied = true
	return m
}

func TestDeltaReproducesMap(t *testing.T) {
	base := mustBuildMap(t, makeNodes(0, 200, 20), 1024)
	base.ClusterID = "cluster"
	m := makeChangedMap(t, base)

	decoded, err := Decode(m.Encode())
	require.NoError(t, err)
	require.Equal(t, m, decoded)

	delta := m.EncodeDelta(base)
	require.Less(t, len(delta), 200)
	decoded, err = ApplyDelta(base, delta)
	require.NoError(t, err)
	require.Equal(t, m, decoded)

	_, err = ApplyDelta(m, delta)
	require.ErrorIs(t, err, ErrBaseMismatch)
	delta[5] ^= 1
	_, err = ApplyDelta(base, delta)
	require.ErrorContains(t, err, "checksum")
}

func FuzzDecode(f *testing.F) {
	encoded := makeChangedMap(f, mustBuildMap(f, makeNodes(0, 14, 14), 4)).Encode()
	for length := 0; length <= len(encoded)-crc32.Size; length += 40 {
		f.Add(encoded[:len(encoded)-crc32.Size-length])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		m, err := Decode(binary.LittleEndian.AppendUint32(slices.Clone(body), crc32.ChecksumIEEE(body)))
		if err != nil {
			return
		}
		decoded, err := Decode(m.Encode())
		require.NoError(t, err)
		require.Equal(t, m, decoded)
	})
}

func TestMapOfAnUnknownFormatIsRefused(t *testing.T) {
	body := []byte{byte(format.Latest + 1)}
	_, err := Decode(binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
	require.ErrorContains(t, err, "map format 6 is not supported: expected at most 5")
}
