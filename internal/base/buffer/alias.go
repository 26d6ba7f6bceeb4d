package buffer

import "unsafe"

// AliasString returns data as a string, without a copy. The string is valid only while data is unchanged.
func AliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// AliasBytes returns the bytes of text without a copy. The caller must not modify them.
func AliasBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
