package s3

import (
	"errors"
	"io"

	"ecstore/internal/object"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

const storageClassHeader = "x-amz-storage-class"

// maxSelfCopyAttemptCount bounds how often a self-copy computes a checksum for a key that keeps being overwritten.
const maxSelfCopyAttemptCount = 8

// copyToSelf changes the metadata of one version. It never writes a new one, which could undo a
// concurrent change.
func (s *Server) copyToSelf(r *request, source copySource, options copyOptions) error {
	if err := r.checkSelfCopy(&options); err != nil {
		return err
	}
	for range maxSelfCopyAttemptCount {
		if err := s.updateSource(r, source, options); !errors.Is(err, object.ErrSuperseded) {
			return err
		}
	}
	return s3err.ServiceUnavailable.Errorf("the object was replaced during each of %d attempts to compute its checksum; retry with backoff", maxSelfCopyAttemptCount)
}

// checkSelfCopy refuses a copy of the current version to its own key that would change nothing.
func (r *request) checkSelfCopy(options *copyOptions) error {
	if !options.replacesHeaders && options.algorithm == checksum.None && r.Headers.Get(storageClassHeader) == "" {
		return s3err.InvalidRequest.Errorf("a copy of an object to itself requires x-amz-metadata-directive: REPLACE, x-amz-checksum-algorithm or x-amz-storage-class")
	}
	return nil
}

// updateSource is one attempt of copyToSelf. It fails with object.ErrSuperseded if it has hashed a replaced version.
func (s *Server) updateSource(r *request, source copySource, options copyOptions) error {
	var hashed object.Info
	var computed checksum.Value
	if options.algorithm != checksum.None {
		var err error
		if hashed, computed, err = s.hashSource(r, source, options.algorithm); err != nil {
			return err
		}
	}
	computeHeaders := func(info object.Info) (string, error) {
		if options.algorithm != checksum.None && info.Version != hashed.Version {
			return "", object.ErrSuperseded
		}
		if err := r.condition.Check(&info); err != nil {
			return "", err
		}
		current, err := source.checkVersion(&info)
		if !options.replacesHeaders {
			options.headers.Lines = current.headers.Lines
		}
		if options.algorithm != checksum.None {
			current.headers.Checksum = computed
		}
		return current.headers.ReplaceLines(options.headers.Lines).Encode(), err
	}
	setsOnlyChecksum := !options.replacesHeaders && !options.replacesTags && r.Headers.Get(storageClassHeader) == ""
	update := object.MetadataRequest{
		Key: source.storeKey, Client: r, ComputeHeaders: computeHeaders, AdvanceDate: metadata.AdvanceDate,
		IsAmendment: !options.replacesHeaders, KeepsAge: setsOnlyChecksum,
	}
	if options.algorithm != checksum.None {
		// A concurrent self-copy repeats the checksum in the headers that it has read, but leaves the checksum register.
		update.ChecksumRegister = metadata.EncodeChecksum(computed)
	}
	if options.replacesTags {
		update.Tags = &options.tags
	}
	stored, err := s.config.Store.UpdateMetadata(update)
	if setsOnlyChecksum && (errors.Is(err, object.ErrSuperseded) || errors.Is(err, object.ErrNotFound)) {
		// The hashed version was current during the request, so the copy takes effect just before its replacement.
		// New headers, new tags or a new age cannot: that replacement may be an expiry, which they would have prevented.
		stored = hashed
		stored.Headers, err = computeHeaders(hashed)
	}
	if err != nil {
		return err
	}
	return r.sendCopyResult("CopyObjectResult", &stored)
}

// hashSource returns the version that source selects, and its checksum.
func (s *Server) hashSource(r *request, source copySource, algorithm checksum.Algorithm) (hashed object.Info, computed checksum.Value, err error) {
	err = s.readSource(r, source, "", func(info *object.Info, _ *version, body *payload) (err error) {
		r.startHeartbeat(s.config.HeartbeatInterval)
		hashed = *info
		computed, err = computeChecksum(body, algorithm, info.Checksum)
		return err
	})
	return hashed, computed, err
}

// computeChecksum reads body, whose CRC64NVME is crc.
func computeChecksum(body *payload, algorithm checksum.Algorithm, crc uint64) (checksum.Value, error) {
	body.setAlgorithm(algorithm)
	if _, err := io.Copy(io.Discard, body); err != nil {
		return checksum.Value{}, err
	}
	attributes, err := body.finish(crc)
	return attributes.Checksum, err
}
