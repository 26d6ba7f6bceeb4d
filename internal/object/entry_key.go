package object

import (
	"encoding/base64"
	"encoding/binary"
	"strings"
)

// EntryNamespace starts the store key of every entry, which holds a noncurrent version or a deletion record.
const EntryNamespace = "\xfb"

// PromotedNamespace starts no store key. It precedes the prefix of a usage counter that has only the objects with Envelope.IsPromoted.
const PromotedNamespace = "\xf9"

// entryIDEncoding keeps the order of its input, and uses only the continuation bytes of UTF-8, so no delimiter matches its output.
var entryIDEncoding = func() *base64.Encoding {
	var alphabet [64]byte
	for index := range alphabet {
		alphabet[index] = 0x80 + byte(index)
	}
	return base64.NewEncoding(string(alphabet[:])).WithPadding(base64.NoPadding)
}()

// FormatEntryPrefix returns the start of the keys of all entries of objectKey.
func FormatEntryPrefix(objectKey string) string { return EntryNamespace + objectKey + SuffixSeparator }

// FormatEntryKey returns the store key of the entry of one version of objectKey. Newer versions sort first.
func FormatEntryKey(objectKey string, id HistoryID) string {
	inverted := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, ^id.Nanos), ^id.Nonce)
	return FormatEntryPrefix(objectKey) + entryIDEncoding.EncodeToString(inverted)
}

// IsEntryKey reports whether key is in EntryNamespace.
func IsEntryKey(key string) bool { return strings.HasPrefix(key, EntryNamespace) }

// ParseEntryKey reverses FormatEntryKey.
func ParseEntryKey(key string) (objectKey string, id HistoryID, isEntry bool) {
	rest, isEntry := strings.CutPrefix(key, EntryNamespace)
	objectKey, suffix, _ := strings.Cut(rest, SuffixSeparator)
	inverted, err := entryIDEncoding.DecodeString(suffix)
	if !isEntry || err != nil || len(inverted) != 16 {
		return "", HistoryID{}, false
	}
	return objectKey, HistoryID{Nanos: ^binary.BigEndian.Uint64(inverted), Nonce: ^binary.BigEndian.Uint64(inverted[8:])}, true
}
