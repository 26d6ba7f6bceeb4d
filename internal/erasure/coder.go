package erasure

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"ecstore/internal/protocol"
)

// coderKey names the linear map from 10 source indexes to 1 to 4 other indexes.
type coderKey struct{ sources, targets protocol.SlotSet }

var (
	// coders maps a coderKey to a reedsolomon.Encoder whose "parity" is the targets. There are 15,015
	// keys. The library's own reconstruction would build and allocate its matrix for every stripe.
	coders sync.Map
	// shardLists holds the arguments of Encoder.Encode, which escape to the heap.
	shardLists = sync.Pool{New: func() any { return new(Chunks) }}
)

// computeChunks fills the first length bytes of the target chunks from those of the source chunks.
func computeChunks(chunks *Chunks, length int, sources, targets protocol.SlotSet) {
	if targets == 0 || length == 0 {
		return
	}
	shardList := shardLists.Get().(*Chunks)
	shards := shardList[:0]
	for _, indexes := range [...]protocol.SlotSet{sources, targets} {
		for index := range indexes.All() {
			shards = append(shards, chunks[index][:length])
		}
	}
	assertSuccess(getCoder(coderKey{sources, targets}).Encode(shards))
	clear(shards)
	shardLists.Put(shardList)
}

func getCoder(key coderKey) reedsolomon.Encoder {
	coder, found := coders.Load(key)
	if !found {
		coder, _ = coders.LoadOrStore(key, newCoder(key.targets.Count(), reedsolomon.WithCustomMatrix(deriveMatrix(key))))
	}
	return coder.(reedsolomon.Encoder)
}

// deriveMatrix returns one row of coefficients for each target, by reconstructing the stripe whose
// source chunks are the rows of the identity matrix.
func deriveMatrix(key coderKey) (rows [][]byte) {
	var shards Chunks
	column := 0
	for index := range key.sources.All() {
		shards[index] = make([]byte, protocol.DataFragmentCount)
		shards[index][column] = 1
		column++
	}
	assertSuccess(newCoder(parityIndexes.Count()).Reconstruct(shards[:]))
	for index := range key.targets.All() {
		rows = append(rows, shards[index])
	}
	return rows
}

func newCoder(outputCount int, options ...reedsolomon.Option) reedsolomon.Encoder {
	options = append(options, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	coder, err := reedsolomon.New(protocol.DataFragmentCount, outputCount, options...)
	assertSuccess(err)
	return coder
}

// assertSuccess panics on an error of the library, which fails only for invalid shard counts and
// lengths. Those are fixed by this package.
func assertSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("erasure: reedsolomon rejected its arguments: %v", err))
	}
}
