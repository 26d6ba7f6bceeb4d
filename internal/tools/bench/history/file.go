package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"ecstore/internal/base/fsutil"
)

// A history file is one line of JSON (fileHeader) followed by OperationCount
// little-endian records of recordSize bytes.
const (
	fileFormat = "ecstore-history-2"
	recordSize = 40
)

type fileHeader struct {
	Format         string `json:"format"`
	OperationCount int    `json:"operation_count"`
	Metadata       any    `json:"metadata"`
}

// Save writes the log and the JSON encoding of metadata to path, atomically.
// No operation may be in progress.
func (l *Log) Save(path string, metadata any) error {
	if err := fsutil.WriteStream(path, 0o644, func(file io.Writer) error { return l.encode(file, metadata) }); err != nil {
		return fmt.Errorf("save history to %s: %w", path, err)
	}
	return nil
}

func (l *Log) encode(file io.Writer, metadata any) error {
	writer := bufio.NewWriterSize(file, 1<<20)
	if err := json.NewEncoder(writer).Encode(fileHeader{fileFormat, l.Len(), metadata}); err != nil {
		return err
	}
	for operation := range l.IterateFrom(0) {
		if _, err := writer.Write(appendRecord(writer.AvailableBuffer(), operation)); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// Load reads a saved log and decodes its metadata into the pointer metadata.
// The log's clock and write IDs continue after those of the saved operations.
func Load(path string, metadata any) (*Log, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load history: %w", err)
	}
	defer file.Close()
	log, err := decodeLog(bufio.NewReaderSize(file, 1<<20), metadata)
	if err != nil {
		return nil, fmt.Errorf("load history from %s: %w", path, err)
	}
	return log, nil
}

func decodeLog(reader *bufio.Reader, metadata any) (*Log, error) {
	header := fileHeader{Metadata: metadata}
	line, err := reader.ReadSlice('\n')
	if err != nil || json.Unmarshal(line, &header) != nil || header.Format != fileFormat {
		return nil, fmt.Errorf("the file does not start with a header of format %q", fileFormat)
	}
	log := new(Log)
	var lastEnd time.Duration
	var record [recordSize]byte
	for index := range header.OperationCount {
		if _, err := io.ReadFull(reader, record[:]); err != nil {
			return nil, fmt.Errorf("read operation %d of %d: %w", index, header.OperationCount, err)
		}
		operation := decodeRecord(&record)
		if operation.Kind >= KindCount || operation.Outcome >= OutcomeCount || operation.End < operation.Start {
			return nil, fmt.Errorf("operation %d has an invalid kind, outcome or interval", index)
		}
		log.Append(&operation)
		lastEnd = max(lastEnd, operation.End)
		if !operation.Kind.IsRead() {
			log.lastWriteID.Store(max(log.lastWriteID.Load(), operation.TagID))
		}
	}
	log.origin = time.Now().Add(-lastEnd - time.Second)
	return log, nil
}

func appendRecord(record []byte, operation *Operation) []byte {
	record = binary.LittleEndian.AppendUint64(record, uint64(operation.Start))
	record = binary.LittleEndian.AppendUint64(record, uint64(operation.End))
	for _, field := range [...]uint32{operation.Key, operation.DataID, operation.TagID,
		operation.ETagHash, operation.LatenessMicroseconds} {
		record = binary.LittleEndian.AppendUint32(record, field)
	}
	return append(record, byte(operation.Kind), byte(operation.Outcome), operation.BackendRequests, operation.Endpoint)
}

func decodeRecord(record *[recordSize]byte) Operation {
	return Operation{
		Start:                time.Duration(binary.LittleEndian.Uint64(record[0:])),
		End:                  time.Duration(binary.LittleEndian.Uint64(record[8:])),
		Key:                  binary.LittleEndian.Uint32(record[16:]),
		DataID:               binary.LittleEndian.Uint32(record[20:]),
		TagID:                binary.LittleEndian.Uint32(record[24:]),
		ETagHash:             binary.LittleEndian.Uint32(record[28:]),
		LatenessMicroseconds: binary.LittleEndian.Uint32(record[32:]),
		Kind:                 Kind(record[36]),
		Outcome:              Outcome(record[37]),
		BackendRequests:      record[38],
		Endpoint:             record[39],
	}
}
