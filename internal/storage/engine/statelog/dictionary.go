package statelog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
)

// The dictionary holds what a reader of the state log needs: a checksum, the salt and the boot codes.
const (
	DictionaryFileName    = "DICTIONARY"
	dictionaryHeaderBytes = 8
)

// writeDictionary does nothing if the file has every boot code.
func (l *Log) writeDictionary(isNewLog bool) error {
	boots := l.Boots.GetBoots()
	if len(boots) == l.Boots.storedCount && !isNewLog {
		return nil
	}
	data := binary.LittleEndian.AppendUint32(make([]byte, 4), l.Salt)
	for _, boot := range boots {
		data = codec.AppendUint64(data, uint64(boot))
	}
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:], diskio.Castagnoli))
	if err := l.WriteFile(DictionaryFileName, string(data)); err != nil {
		return err
	}
	l.Boots.storedCount = len(boots)
	return nil
}

func (l *Log) readDictionary() error {
	content, _, err := l.ReadFile(DictionaryFileName)
	if err != nil {
		return err
	}
	data := []byte(content)
	if len(data) < dictionaryHeaderBytes || len(data)%8 != 0 || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], diskio.Castagnoli) {
		return fmt.Errorf("%w: path=%q is missing or fails its checksum", diskio.ErrCorrupt, l.GetPath(DictionaryFileName))
	}
	l.Salt = binary.LittleEndian.Uint32(data[4:])
	for boot := range slices.Chunk(data[dictionaryHeaderBytes:], 8) {
		l.Boots.storedCount = int(l.Boots.AssignCode(protocol.BootID(binary.LittleEndian.Uint64(boot))))
	}
	return nil
}
