package transfer

import (
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/minio/crc64nvme"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/descriptor"
	"ecstore/internal/object"
)

// spool is an unlinked file that holds the bytes of a transfer that cannot pin memory: one block or piece of
// an upload, or an inline object that is being read. It implements object.Body.
type spool struct {
	account Account
	file    *os.File
	relay   []byte
	// checksums has one element for each relayLength bytes of the content.
	checksums []uint64
	length    int64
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
	s.checksums, s.length = s.checksums[:0], length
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

// readBlocks fills data with the verified bytes from start on. Both of its ends are boundaries of blocks.
func (s *spool) readBlocks(data []byte, start int64) error {
	if _, err := s.file.ReadAt(data, start); err != nil {
		return wrapSpoolError(err)
	}
	for block := range slices.Chunk(data, relayLength) {
		if crc64nvme.Checksum(block) != s.checksums[start/relayLength] {
			return wrapSpoolError(fmt.Errorf("the block at offset %d fails its checksum", start))
		}
		start += relayLength
	}
	return nil
}

// readBlock returns the verified bytes from offset to the end of its block, in the relay buffer.
func (s *spool) readBlock(offset int64) ([]byte, error) {
	start := offset / relayLength * relayLength
	block := s.relay[:min(s.length-start, relayLength)]
	return block[offset-start:], s.readBlocks(block, start)
}

// readRange fills data with the verified bytes from offset on. Only the blocks that it covers in part pass through the relay buffer.
func (s *spool) readRange(data []byte, offset int64) (err error) {
	for len(data) > 0 && err == nil {
		count := len(data) / relayLength * relayLength
		if count > 0 && offset%relayLength == 0 {
			err = s.readBlocks(data[:count], offset)
		} else {
			var block []byte
			block, err = s.readBlock(offset)
			count = copy(data, block)
		}
		data, offset = data[count:], offset+int64(count)
	}
	return err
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
