package proxy

import (
	"unsafe"

	"ecstore/internal/base/prefetch"
)

const (
	cacheBlockBytes = 512
	blocksPerPage   = 128
)

// blockPool stores byte strings in chains of blocks, so that the collector sees only whole pages.
type blockPool struct {
	// Each page has blocksPerPage blocks. With a pointer to an array, the nil check would be another cache miss.
	pages [][]byte
	// next links the blocks of each chain, and the freeCount blocks from firstFree.
	next                 []int32
	firstFree, freeCount int32
}

// blockChain is one string of a blockPool.
type blockChain struct{ first, length int32 }

func (c blockChain) getBlockCount() int32 { return (c.length + cacheBlockBytes - 1) / cacheBlockBytes }

func (p *blockPool) getBlock(index int32) []byte {
	return p.pages[index/blocksPerPage][index%blocksPerPage*cacheBlockBytes:][:cacheBlockBytes]
}

// storeBytes copies the concatenation of head and tail.
func (p *blockPool) storeBytes(head, tail []byte) blockChain {
	chain := blockChain{length: int32(len(head) + len(tail))}
	for p.freeCount < chain.getBlockCount() {
		first := int32(len(p.next))
		for index := range int32(blocksPerPage - 1) {
			p.next = append(p.next, first+index+1)
		}
		p.pages, p.next = append(p.pages, make([]byte, blocksPerPage*cacheBlockBytes)), append(p.next, p.firstFree)
		p.firstFree, p.freeCount = first, p.freeCount+blocksPerPage
	}
	chain.first = p.firstFree
	for range chain.getBlockCount() {
		block := p.getBlock(p.firstFree)
		headCount := copy(block, head)
		head, tail = head[headCount:], tail[copy(block[headCount:], tail):]
		p.firstFree, p.freeCount = p.next[p.firstFree], p.freeCount-1
	}
	return chain
}

// overwritePrefix requires that data is no longer than chain.
func (p *blockPool) overwritePrefix(chain blockChain, data []byte) {
	for index := chain.first; len(data) > 0; index = p.next[index] {
		data = data[copy(p.getBlock(index), data):]
	}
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

// prefetchBytes prefetches chain up to end.
func (p *blockPool) prefetchBytes(chain blockChain, end int32) {
	for index := chain.first; end > 0; index, end = p.next[index], end-cacheBlockBytes {
		prefetch.LoadRange(uintptr(unsafe.Pointer(unsafe.SliceData(p.getBlock(index)))), uintptr(min(end, cacheBlockBytes)))
		if end <= cacheBlockBytes {
			return
		}
	}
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

// isSparse reports whether compactChains would free more than 1/64 of the pages.
func (p *blockPool) isSparse() bool { return int(p.freeCount) > len(p.next)/64+2*blocksPerPage }

// compactChains moves blocks out of the last pages, and drops those. slots must have every chain of the pool.
// It allocates nothing, because it runs when the heap is at its limit.
func (p *blockPool) compactChains(slots []cacheSlot) {
	pageCount := len(p.pages) - int(p.freeCount/blocksPerPage)
	end, index, link := int32(pageCount*blocksPerPage), p.firstFree, &p.firstFree
	for range p.freeCount {
		if index < end {
			*link, link = index, &p.next[index]
		}
		index = p.next[index]
	}
	for index := range slots {
		p.moveBlocks(&slots[index].chain, end)
	}
	clear(p.pages[pageCount:])
	p.pages, p.next, p.freeCount = p.pages[:pageCount], p.next[:end], p.freeCount%blocksPerPage
}

// moveBlocks replaces the blocks of chain that have an index of at least end with free ones.
func (p *blockPool) moveBlocks(chain *blockChain, end int32) {
	link := &chain.first
	for range chain.getBlockCount() {
		if source, target := *link, p.firstFree; source >= end {
			copy(p.getBlock(target), p.getBlock(source))
			*link, p.firstFree, p.next[target] = target, p.next[target], p.next[source]
		}
		link = &p.next[*link]
	}
}
