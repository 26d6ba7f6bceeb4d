package checksum

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func computeValue(algorithm Algorithm, data []byte) Value {
	hash := algorithm.NewHash()
	hash.Write(data)
	return Value{algorithm, string(hash.Sum(nil))}
}

func TestCRCCheckValues(t *testing.T) {
	for algorithm, expected := range map[Algorithm]string{CRC32: "cbf43926", CRC32C: "e3069283", CRC64NVME: "ae8b14860a799888"} {
		require.Equal(t, expected, hex.EncodeToString([]byte(computeValue(algorithm, []byte("123456789")).Digest)))
	}
}

func FuzzCombine(f *testing.F) {
	f.Add([]byte("first"), []byte("the second piece"))
	f.Add([]byte("first"), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		for _, algorithm := range []Algorithm{CRC32, CRC32C, CRC64NVME} {
			combined := Combine(computeValue(algorithm, first), computeValue(algorithm, second), int64(len(second)))
			require.Equal(t, computeValue(algorithm, slices.Concat(first, second)), combined)
		}
	})
}
