package checksum

import (
	"crypto/md5"
	"encoding/hex"
	"math/rand/v2"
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

func TestBackgroundHash(t *testing.T) {
	data := make([]byte, 9*backgroundBlockSize+1)
	rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{0, 1, backgroundBlockSize, len(data)} {
		for _, writeSize := range []int{1000, 3 * backgroundBlockSize} {
			background, buffer := StartBackgroundHash(md5.New()), make([]byte, writeSize)
			for chunk := range slices.Chunk(data[:size], writeSize) {
				background.Write(buffer[:copy(buffer, chunk)])
				clear(buffer)
			}
			require.Equal(t, md5.Sum(data[:size]), [md5.Size]byte(background.Sum(nil)))
			background.Close()
		}
	}
}
