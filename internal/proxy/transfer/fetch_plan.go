package transfer

import (
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// maxShortStripes bounds the spans for which a transfer waits for the memory of all 14 runs. It makes a typical 2 MB layer one
// message and one disk record per fragment, and one fetch.
const maxShortStripes = 4

// fetchPlan describes consecutive bytes of an object that are in one block.
type fetchPlan struct {
	// span is the whole block unless needed has a single index.
	span   erasure.Span
	needed protocol.SlotSet
	// start and end are offsets in the concatenation of the needed runs.
	start, end int
	// memorySize is that of the needed runs or, with includesDecoding, of all 14.
	memorySize       int
	includesDecoding bool
}

// planFetch returns the fetch that begins at offset. With allowsOptional it may return one that isOptional, which saves
// windows and is worth only spare memory.
func (w *rangeWriter) planFetch(offset int64, allowsOptional bool) (_ fetchPlan, isOptional bool) {
	block := w.download.layout.FindBlock(offset)
	start := int(offset - block.ObjectOffset)
	end := int(min(w.end-block.ObjectOffset, int64(block.Length)))
	if block.StripeCount == 1 {
		return planBlock(&block, start, min(end, roundUp(start+int(w.readAhead), block.RunLength))), false
	}
	if offset < w.fallbackEnd {
		return w.planRun(&block, start, end, w.fallbackStripeCount), false
	}
	// Whole runs of a range that is no longer than two of them would be mostly outside of it.
	if w.readAhead >= baseReadAhead && end-start > 2*block.RunLength {
		whole := planBlock(&block, start, end)
		if block.StripeCount <= maxShortStripes && 2*(end-start) >= block.Length {
			return whole, false
		}
		// The other needed runs are most of the ten from which a missing one is decoded.
		if allowsOptional && whole.needed&^w.download.Fetcher.GetPromptIndexes() != 0 {
			return whole, true
		}
	}
	return w.planRun(&block, start, end, erasure.MaxBlockStripes), false
}

// planBlock returns a fetch of all runs that have the bytes of block from start to end.
func planBlock(block *erasure.Span, start, end int) fetchPlan {
	firstIndex, endIndex := start/block.RunLength, (end-1)/block.RunLength+1
	skipped := firstIndex * block.RunLength
	return fetchPlan{
		span: *block, needed: 1<<endIndex - 1<<firstIndex, start: start - skipped, end: end - skipped,
		memorySize: protocol.SlotCount * block.RunLength, includesDecoding: true,
	}
}

// planRun returns a fetch of the first of the bytes of block from start to end, which are in up to maxStripeCount chunks of one run.
func (w *rangeWriter) planRun(block *erasure.Span, start, end, maxStripeCount int) fetchPlan {
	index, runStart := start/block.RunLength, start%block.RunLength
	firstStripe := runStart / erasure.MaxChunkLength
	skipped := firstStripe * erasure.MaxChunkLength
	runEnd := min(end-index*block.RunLength, block.RunLength, skipped+maxStripeCount*erasure.MaxChunkLength)
	runEnd = min(runEnd, roundUp(runStart+int(w.readAhead), erasure.MaxChunkLength))
	span := block.GetSubspan(firstStripe, (runEnd-1)/erasure.MaxChunkLength+1)
	plan := fetchPlan{span: span, needed: 1 << index, start: runStart - skipped, end: runEnd - skipped, memorySize: span.RunLength}
	if span.StripeCount == 1 || maxStripeCount <= maxShortStripes {
		plan.memorySize, plan.includesDecoding = protocol.SlotCount*span.RunLength, true
	}
	return plan
}

func roundUp(value, unit int) int { return (value + unit - 1) / unit * unit }
