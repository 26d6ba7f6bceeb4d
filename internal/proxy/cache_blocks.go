package proxy

import "slices"

const (
	cacheBlockBytes = 512
	blocksPerPage   = 128
)

// blockPool stores byte strings in chains of blocks, so that the collector sees only whole pages.
type blockPool struct {
	pages []*[blocksPerPage][cacheBlockBytes]byte
	// next links the blocks of each chain, and the freeCount blocks from firstFree.
	next                 []int32
	firstFree, freeCount int32
}

// blockChain is one string of a blockPool.
type blockChain struct{ first, length int32 }

func (c blockChain) getBlockCount() int32 { return (c.length + cacheBlockBytes - 1) / cacheBlockBytes }

func (p *blockPool) getBlock(index int32) []byte {
	return p.pages[index/blocksPerPage][index%blocksPerPage][:]
}

// storeBytes copies data.
func (p *blockPool) storeBytes(data []byte) blockChain {
	chain := blockChain{length: int32(len(data))}
	for p.freeCount < chain.getBlockCount() {
		first := int32(len(p.next))
		for index := range int32(blocksPerPage - 1) {
			p.next = append(p.next, first+index+1)
		}
		p.pages, p.next = append(p.pages, new([blocksPerPage][cacheBlockBytes]byte)), append(p.next, p.firstFree)
		p.firstFree, p.freeCount = first, p.freeCount+blocksPerPage
	}
	chain.first = p.firstFree
	for piece := range slices.Chunk(data, cacheBlockBytes) {
		copy(p.getBlock(p.firstFree), piece)
		p.firstFree, p.freeCount = p.next[p.firstFree], p.freeCount-1
	}
	return chain
}

// appendBytes appends the range from start to end of chain.
func (p *blockPool) appendBytes(destination []byte, chain blockChain, start, end int32) []byte {
	for index := chain.first; end > 0; index, start, end = p.next[index], start-cacheBlockBytes, end-cacheBlockBytes {
		if start < cacheBlockBytes {
			destination = append(destination, p.getBlock(index)[max(start, 0):min(end, cacheBlockBytes)]...)
		}
	}
	return destination
}

func (p *blockPool) freeChain(chain blockChain) {
	if chain.length == 0 {
		return
	}
	last := chain.first
	for range chain.getBlockCount() - 1 {
		last = p.next[last]
	}
	p.next[last], p.firstFree, p.freeCount = p.firstFree, chain.first, p.freeCount+chain.getBlockCount()
}

// isSparse reports whether a copy of the chains to a new pool would free more than a sixteenth of the pages.
func (p *blockPool) isSparse() bool { return int(p.freeCount) > len(p.next)/16+2*blocksPerPage }
