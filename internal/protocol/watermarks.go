package protocol

// Watermarks keep the position of a create above every reclaimed tombstone of its partition, and below every
// unconditional write that can still take effect. Reclaim <= Create <= Write, and each only rises.
type Watermarks struct {
	// Reclaim bounds the tombstones that may be reclaimed. No create at or below it is undecided.
	Reclaim DataTimestamp
	// Create is below the position of every new create. No unconditional write at or below it is undecided.
	Create DataTimestamp
	// Write is below the timestamp of every new unconditional write.
	Write DataTimestamp
}

// Merge returns the higher value of each watermark.
func (f Watermarks) Merge(other Watermarks) Watermarks {
	return Watermarks{f.Reclaim.Max(other.Reclaim), f.Create.Max(other.Create), f.Write.Max(other.Write)}
}
