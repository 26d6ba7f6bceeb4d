package multipart

import (
	"errors"
	"slices"

	"ecstore/internal/object"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// This file compares an object with the size and the checksums that a Completion expects.

// checkPublished makes the checks of a first request for a repeated one, whose parts may be deleted. The object of info
// was completed with the same part numbers and ETags, which do not cover the other expectations.
func (c *Completion) checkPublished(info *object.Info, attributes metadata.Attributes) error {
	for index, reference := range c.Parts {
		stored := attributes.GetPartChecksum(index + 1)
		for _, expected := range reference.Checksums {
			if expected.Algorithm == stored.Algorithm && expected != stored {
				return newPartChecksumError(reference.Number, expected)
			}
		}
	}
	if err := c.checkSize(info.Size); err != nil {
		return err
	}
	if attributes.Checksum.Algorithm == checksum.None && c.ExpectedChecksum.Algorithm != checksum.None {
		attributes.Checksum = checksum.FromCRC64NVME(info.Checksum)
	}
	return c.checkChecksum(&attributes)
}

// checkUnstoredChecksums completes checkPublished for the part checksums that the object of info has not kept. Unless an equal
// request has succeeded, it computes them from the bytes.
func (u Upload) checkUnstoredChecksums(store object.Store, c *Completion, info *object.Info, attributes *metadata.Attributes) error {
	isUnstored := func(value checksum.Value) bool { return value.Algorithm != attributes.PartChecksums.Algorithm }
	if !slices.ContainsFunc(c.Parts, func(reference PartReference) bool { return slices.ContainsFunc(reference.Checksums, isUnstored) }) {
		return nil
	}
	if hasReceipt, err := store.HasReceipt(u.formatRecordKey(), c.computeReceipt(attributes.UploadDigest)); hasReceipt || err != nil {
		return reportPossibleEffect(err)
	}
	current, err := store.Get(object.GetRequest{Key: u.Key})
	if err != nil && !errors.Is(err, object.ErrNotFound) {
		return reportPossibleEffect(err)
	}
	defer current.Close()
	if current.Version != info.Version {
		return s3err.ServiceUnavailable.Errorf("the object was replaced during the check of its parts; retry with backoff")
	}
	for index, reference := range c.Parts {
		offset, length, err := attributes.LocatePart(index+1, info.Size)
		if err != nil {
			return ErrNoSuchUpload // The object has not kept the sizes of its parts either.
		}
		for _, expected := range reference.Checksums {
			if !isUnstored(expected) {
				continue
			}
			hash := expected.Algorithm.NewHash()
			if current.Body == nil {
				hash.Write(current.Bytes.GetBytes()[offset:][:length])
			} else if err := current.Body.WriteRange(hash, offset, length); err != nil {
				return reportPossibleEffect(err)
			}
			if string(hash.Sum(nil)) != expected.Digest {
				return newPartChecksumError(reference.Number, expected)
			}
		}
	}
	return nil
}

func (c *Completion) checkSize(size int64) error {
	if c.ExpectedSize >= 0 && size != c.ExpectedSize {
		return s3err.InvalidRequest.Errorf("the parts have %d bytes, but x-amz-mp-object-size is %d", size, c.ExpectedSize)
	}
	return nil
}

// checkChecksum ignores ExpectedChecksumType for an object without a checksum.
func (c *Completion) checkChecksum(attributes *metadata.Attributes) error {
	hasChecksum := attributes.Checksum.Algorithm != checksum.None
	if hasChecksum && c.ExpectedChecksumType != "" && c.ExpectedChecksumType != attributes.GetChecksumType() {
		return s3err.BadDigest.Errorf("x-amz-checksum-type is %.64q, but the upload has %s", c.ExpectedChecksumType, attributes.GetChecksumType())
	}
	if c.ExpectedChecksum.Algorithm == checksum.None {
		return nil
	}
	return attributes.Checksum.Verify(c.ExpectedChecksum)
}

func newPartChecksumError(partNumber int, expected checksum.Value) error {
	return s3err.InvalidPart.Errorf("part %d does not have the %s checksum %s", partNumber, expected.Algorithm, expected)
}
