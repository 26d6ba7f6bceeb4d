package s3

import (
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3/multipart"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// maxListDocumentSize bounds the body of CompleteMultipartUpload and DeleteObjects.
const maxListDocumentSize = 4 << 20

// getChecksumAlgorithm returns the value of x-amz-checksum-algorithm, or checksum.None.
func (r *request) getChecksumAlgorithm() (checksum.Algorithm, error) {
	if name := r.Headers.Get("x-amz-checksum-algorithm"); name != "" {
		return checksum.ParseAlgorithm(name)
	}
	return checksum.None, nil
}

func (s *Server) createMultipartUpload(r *request) (err error) {
	var record multipart.Record
	if record.Headers, record.Tags, err = r.extractRegisters(); err != nil {
		return err
	}
	if r.hasBodyTags() {
		record.Tags, err = r.readUploadTags()
		if err != nil {
			return err
		}
	}
	if record.Algorithm, err = r.getChecksumAlgorithm(); err != nil {
		return err
	}
	allowsComposite := record.Algorithm != checksum.None && record.Algorithm != checksum.CRC64NVME
	switch checksumType := r.Headers.Get("x-amz-checksum-type"); {
	case checksumType == "", checksumType == "COMPOSITE" && allowsComposite:
		record.IsComposite = allowsComposite
	case checksumType != "FULL_OBJECT" || !record.Algorithm.IsCRC():
		return s3err.InvalidRequest.Errorf("x-amz-checksum-type %.64q is not valid with algorithm %q", checksumType, record.Algorithm)
	}
	upload, err := multipart.CreateUpload(s.config.Store, r.getStoreKey(), record)
	if err != nil {
		return err
	}
	if record.Algorithm != checksum.None {
		r.AddHeader("x-amz-checksum-algorithm", record.Algorithm.String())
		r.AddHeader("x-amz-checksum-type", record.GetChecksumType())
	}
	return r.sendDocument("InitiateMultipartUploadResult", struct {
		Bucket   string
		Key      xmlText
		UploadID string `xml:"UploadId"`
	}{r.bucketName, newXMLText(r.key), upload.ID.String()})
}

func (r *request) parseUpload() (multipart.Upload, error) {
	id, err := multipart.ParseID(r.query.Get("uploadId"))
	return multipart.Upload{Key: r.getStoreKey(), ID: id}, err
}

// getUpload returns the upload that r addresses, if it is in progress.
func (s *Server) getUpload(r *request) (multipart.Upload, multipart.Record, error) {
	upload, err := r.parseUpload()
	if err != nil {
		return upload, multipart.Record{}, err
	}
	record, err := upload.GetRecord(s.config.Store)
	return upload, record, err
}

func (r *request) parsePartNumber() (int, error) {
	text := r.query.Get("partNumber")
	number, err := strconv.Atoi(text)
	if err != nil || number < 1 || number > multipart.MaxPartNumber {
		return 0, s3err.InvalidArgument.Errorf("partNumber %.64q is not between 1 and %d", text, multipart.MaxPartNumber)
	}
	return number, nil
}

func (s *Server) uploadPart(r *request) error {
	number, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	body, err := r.openUpload()
	if err != nil {
		return err
	}
	upload, record, err := s.getUpload(r)
	if err != nil {
		return err
	}
	if body.algorithm == checksum.None {
		body.setAlgorithm(record.Algorithm)
	} else if record.Algorithm != checksum.None && record.Algorithm != body.algorithm {
		return s3err.InvalidRequest.Errorf("the part has a %s checksum, but the upload uses %s", body.algorithm, record.Algorithm)
	}
	info, err := s.storePayload(r, body, upload.NewPartRequest(record, number, r.now))
	if err != nil {
		return err
	}
	return r.sendStored(&info)
}

func (s *Server) abortMultipartUpload(r *request) error {
	upload, _, err := s.getUpload(r)
	if err != nil {
		return err
	}
	// The store probes only for a change that writes a version.
	if !r.awaitProbe(protocol.DefaultTiming.Deadline) {
		return object.ErrAbandoned
	}
	if err := upload.Abort(s.config.Store, r); err != nil {
		return err
	}
	return r.sendStatus(http.StatusNoContent)
}

func (s *Server) completeMultipartUpload(r *request) error {
	upload, err := r.parseUpload()
	if err != nil {
		return err
	}
	completion, err := r.parseCompletion()
	if err != nil {
		return err
	}
	if err := s.retainBucket(r.bucket); err != nil {
		return err
	}
	completion.Versioning = s.getWriteVersioning(r, false)
	r.startHeartbeat(s.config.HeartbeatInterval)
	attributes, err := upload.Complete(s.config.Store, completion)
	if err == nil {
		err = s.retainBucket(r.bucket)
	}
	if err != nil {
		return err
	}
	r.addWrittenVersionID(attributes.Envelope.HistoryID)
	scheme := "http://"
	if s.config.TLS != nil {
		scheme = "https://"
	}
	return r.sendDocument("CompleteMultipartUploadResult", struct {
		Location, Bucket string
		Key              xmlText
		ETag             string
		Checksums        []namedElement `xml:",any"`
	}{scheme + r.Headers.Get("host") + r.RawPath, r.bucketName, newXMLText(r.key), attributes.FormatETag(), formatChecksumElements(&attributes, true)})
}

func (r *request) parseCompletion() (multipart.Completion, error) {
	completion := multipart.Completion{Client: r, Condition: r.condition, Envelope: r.getEnvelope(), ExpectedSize: -1, ExpectedChecksumType: r.Headers.Get("x-amz-checksum-type")}
	if text, found := r.Headers.Lookup("x-amz-mp-object-size"); found {
		var isValid bool
		completion.ExpectedSize, isValid = parseOffset(text)
		if !isValid {
			return completion, s3err.InvalidRequest.Errorf("x-amz-mp-object-size %.64q is not a size", text)
		}
	}
	algorithm, encoded, err := r.findChecksumHeader()
	if err == nil && algorithm != checksum.None {
		digest, _, isComposite := strings.Cut(encoded, "-")
		if isComposite && completion.ExpectedChecksumType == "" {
			completion.ExpectedChecksumType = metadata.FormatChecksumType(true)
		}
		completion.ExpectedChecksum, err = checksum.Parse(algorithm, digest)
	}
	if err != nil {
		return completion, err
	}
	body, err := r.readBody(maxListDocumentSize)
	if err != nil {
		return completion, err
	}
	if completion.Original, err = r.parseOriginalETag(); err != nil {
		return completion, err
	}
	completion.Parts, err = parsePartReferences(body)
	return completion, err
}

func parsePartReferences(body []byte) ([]multipart.PartReference, error) {
	var document struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Part    []struct {
			PartNumber int
			ETag       string
			Others     []namedElement `xml:",any"`
		}
	}
	if err := decodeXML(body, &document); err != nil {
		return nil, err
	}
	references := make([]multipart.PartReference, len(document.Part))
	for index, part := range document.Part {
		references[index] = multipart.PartReference{Number: part.PartNumber, ETag: part.ETag}
		for _, element := range part.Others {
			name, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum")
			if !isChecksum || element.Value == "" {
				continue
			}
			algorithm, err := checksum.ParseAlgorithm(name)
			if err != nil {
				return nil, err
			}
			value, err := checksum.Parse(algorithm, element.Value)
			if err != nil {
				return nil, s3err.InvalidPart.Errorf("part %d has an invalid Checksum%s", part.PartNumber, algorithm)
			}
			references[index].Checksums = append(references[index].Checksums, value)
		}
	}
	return references, nil
}
