package engine

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
)

// The dictionary holds what a reader of the state log needs: a checksum, the salt and the boot codes.
const (
	dictionaryFileName    = "DICTIONARY"
	dictionaryHeaderBytes = 8
)

// writeDictionary does nothing if the file has every boot code.
func (l *stateLog) writeDictionary(isNewLog bool) error {
	boots := l.boots.getBoots()
	if len(boots) == l.boots.storedCount && !isNewLog {
		return nil
	}
	data := binary.LittleEndian.AppendUint32(make([]byte, 4), l.salt)
	for _, boot := range boots {
		data = codec.AppendUint64(data, uint64(boot))
	}
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:], castagnoli))
	if err := l.writeFile(dictionaryFileName, string(data)); err != nil {
		return err
	}
	l.boots.storedCount = len(boots)
	return nil
}

func (l *stateLog) readDictionary() error {
	content, _, err := l.readFile(dictionaryFileName)
	if err != nil {
		return err
	}
	data := []byte(content)
	if len(data) < dictionaryHeaderBytes || len(data)%8 != 0 || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], castagnoli) {
		return fmt.Errorf("%w: path=%q is missing or fails its checksum", ErrCorrupt, l.getPath(dictionaryFileName))
	}
	l.salt = binary.LittleEndian.Uint32(data[4:])
	for boot := range slices.Chunk(data[dictionaryHeaderBytes:], 8) {
		l.boots.storedCount = int(l.boots.assignCode(protocol.BootID(binary.LittleEndian.Uint64(boot))))
	}
	return nil
}
