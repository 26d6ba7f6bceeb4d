package listing

// SwapSpareBytes replaces the unused part of spareReplyBytes, and returns the previous value.
func (l *Lister) SwapSpareBytes(byteCount int) (previous int) {
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	previous, l.spareBytes = l.spareBytes, byteCount
	return previous
}
