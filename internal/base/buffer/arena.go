package buffer

// arenaChunkSize bounds the memory that one retained string of a StringArena keeps alive.
const arenaChunkSize = 1 << 10

// StringArena makes many short-lived strings with one allocation. It never reuses memory, so they are
// as immutable as any others.
type StringArena struct{ chunk []byte }

// CloneString returns string(data).
func (a *StringArena) CloneString(data []byte) string {
	if len(data) > len(a.chunk) {
		a.chunk = make([]byte, max(arenaChunkSize, len(data)))
	}
	text := a.chunk[:copy(a.chunk, data)]
	a.chunk = a.chunk[len(text):]
	return AliasString(text)
}
