package transfer

import (
	"fmt"
	"io"
	"os"

	"github.com/minio/crc64nvme"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/descriptor"
	"ecstore/internal/object"
)

// spool is an unlinked file that holds the bytes of a transfer that cannot pin memory: one piece of
// an upload, or an inline object that is being read. It implements object.Body.
type spool struct {
	account Account
	file    *os.File
	relay   []byte
	// checksums has one element for each relayLength bytes of the content.
	checksums          []uint64
	length, readOffset int64
	// transferLength is the argument of reserveRelay.
	transferLength int64
}

func openSpool(account Account, transferLength int64) (*spool, error) {
	if err := account.reserveRelay(transferLength); err != nil {
		return nil, err
	}
	file, err := createSpoolFile(account.budget.spoolDirectory)
	if err != nil {
		account.releaseRelay(transferLength)
		return nil, wrapSpoolError(err)
	}
	return &spool{account: account, transferLength: transferLength, file: file, relay: buffer.Get(relayLength)}, nil
}

// createSpoolFile returns an unlinked file, which must be passed to closeSpoolFile.
func createSpoolFile(directory string) (*os.File, error) {
	if !descriptor.ClientQuota.TryAcquire() {
		return nil, fmt.Errorf("%w: clients use all their %d file descriptors", object.ErrOverloaded, descriptor.ClientQuota.GetLimit())
	}
	file, err := os.CreateTemp(directory, "spool-")
	if err != nil {
		descriptor.ClientQuota.Release()
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		closeSpoolFile(file)
		return nil, err
	}
	return file, nil
}

func closeSpoolFile(file *os.File) {
	_ = file.Close() // The content is no longer needed.
	descriptor.ClientQuota.Release()
}

// Close implements object.Body.
func (s *spool) Close() {
	closeSpoolFile(s.file)
	buffer.Put(s.relay)
	s.account.releaseRelay(s.transferLength)
}

// replaceContent stores the length bytes of body that begin at objectOffset.
func (s *spool) replaceContent(body io.Reader, objectOffset, length int64) error {
	s.checksums, s.length, s.readOffset = s.checksums[:0], length, 0
	for offset := int64(0); offset < length; offset += relayLength {
		block := s.relay[:min(length-offset, relayLength)]
		if err := readBody(body, block, objectOffset+offset); err != nil {
			return err
		}
		s.checksums = append(s.checksums, crc64nvme.Checksum(block))
		if _, err := s.file.WriteAt(block, offset); err != nil {
			return wrapSpoolError(err)
		}
	}
	return nil
}

// readBlock returns the verified bytes from offset to the end of its block, in the relay buffer.
func (s *spool) readBlock(offset int64) ([]byte, error) {
	start := offset / relayLength * relayLength
	block := s.relay[:min(s.length-start, relayLength)]
	if _, err := s.file.ReadAt(block, start); err != nil {
		return nil, wrapSpoolError(err)
	}
	if crc64nvme.Checksum(block) != s.checksums[offset/relayLength] {
		return nil, wrapSpoolError(fmt.Errorf("the block at offset %d fails its checksum", start))
	}
	return block[offset-start:], nil
}

// Read implements io.Reader.
func (s *spool) Read(data []byte) (int, error) {
	if s.readOffset == s.length {
		return 0, io.EOF
	}
	block, err := s.readBlock(s.readOffset)
	count := copy(data, block)
	s.readOffset += int64(count)
	return count, err
}

// WriteRange implements object.Body.
func (s *spool) WriteRange(destination io.Writer, offset, length int64) error {
	for end := offset + length; offset < end; {
		block, err := s.readBlock(offset)
		if err != nil {
			return err
		}
		count, err := destination.Write(block[:min(int64(len(block)), end-offset)])
		if err != nil {
			return err
		}
		offset += int64(count)
	}
	return nil
}

// wrapSpoolError makes err retryable: another attempt may pin memory, or reach another proxy.
func wrapSpoolError(err error) error {
	return fmt.Errorf("%w: spool file: %w", object.ErrUnavailable, err)
}
