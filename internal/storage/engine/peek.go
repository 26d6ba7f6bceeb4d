package engine

// PeekKey returns a key at or below the result of Next, without reading a state, or false at the end.
func (i *KeyIterator) PeekKey() (string, bool) {
	key, isFound := i.findLeastKey()
	return key, isFound && i.err == nil
}
