package s3

import (
	"encoding/xml"
	"strings"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// attributeSelection holds the request headers of GetObjectAttributes.
type attributeSelection struct {
	etag, checksum, parts, storageClass, size bool
	partNumberMarker, maxParts                int
}

type attributesDocument struct {
	ETag         string           `xml:",omitempty"`
	Checksum     *checksumElement `xml:",omitempty"`
	ObjectParts  *objectParts     `xml:",omitempty"`
	StorageClass string           `xml:",omitempty"`
	ObjectSize   *int64           `xml:",omitempty"`
}

type checksumElement struct {
	Value        namedElement `xml:",any"`
	ChecksumType string
}

type objectParts struct {
	PartsCount int
	// objectPartPage is nil if the object's part sizes are not stored.
	*objectPartPage
}

type objectPartPage struct {
	PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                      bool
	Part                                             []objectPart
}

type objectPart struct {
	PartNumber int
	Size       int64
	Checksums  []namedElement `xml:",any"`
}

func (s *Server) getObjectAttributes(r *request) error {
	action := policy.GetObjectAttributes
	if _, hasVersion := r.query.Lookup("versionId"); hasVersion {
		action = policy.GetObjectVersionAttributes
	}
	if !s.isAllowed(r.caller, r.bucket, action, r.key) {
		return errAccessDenied
	}
	selection, err := r.parseAttributeSelection()
	if err != nil {
		return err
	}
	result, err := s.readObject(r, object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true})
	if err != nil {
		return err
	}
	current, err := decodeVersion(&result.Info)
	if err != nil {
		return err
	}
	if isAnswered, err := r.answerConditions(r.parseConditions(), &current); isAnswered {
		return err
	}
	var document attributesDocument
	if selection.etag {
		// AWS omits the quotes here, and the part count of a composite checksum.
		document.ETag = strings.Trim(current.attributes.FormatETag(), `"`)
	}
	if selection.checksum {
		attributes := addDefaultChecksum(current.attributes, result.Checksum)
		document.Checksum = &checksumElement{newChecksumElement(attributes.Checksum), attributes.GetChecksumType()}
	}
	if selection.parts && current.attributes.PartCount > 0 {
		if document.ObjectParts, err = r.listObjectParts(&current, selection); err != nil {
			return err
		}
	}
	if selection.storageClass {
		document.StorageClass = storageClass
	}
	if selection.size {
		document.ObjectSize = &current.size
	}
	r.addLastModified(&current)
	return r.sendDocument("GetObjectAttributesResponse", document)
}

func (r *request) parseAttributeSelection() (selection attributeSelection, err error) {
	names := r.joinHeader("x-amz-object-attributes")
	if names == "" {
		return selection, s3err.InvalidRequest.Errorf("header x-amz-object-attributes is missing or empty")
	}
	for name := range strings.SplitSeq(names, ",") {
		name = strings.TrimSpace(name)
		switch name {
		case "ETag":
			selection.etag = true
		case "Checksum":
			selection.checksum = true
		case "ObjectParts":
			selection.parts = true
		case "StorageClass":
			selection.storageClass = true
		case "ObjectSize":
			selection.size = true
		default:
			return selection, s3err.InvalidArgument.Errorf(
				"x-amz-object-attributes names %.64q; expected ETag, Checksum, ObjectParts, StorageClass or ObjectSize", name)
		}
	}
	const markerHeader, limitHeader = "x-amz-part-number-marker", "x-amz-max-parts"
	if selection.partNumberMarker, err = parseCount(markerHeader, r.Headers.Get(markerHeader), 0); err != nil {
		return selection, err
	}
	selection.maxParts, err = parseCount(limitHeader, r.Headers.Get(limitHeader), maxPageSize)
	return selection, err
}

// listObjectParts numbers the parts from 1 without gaps, as the partNumber parameter of a read does.
func (r *request) listObjectParts(v *version, selection attributeSelection) (*objectParts, error) {
	attributes := &v.attributes
	if attributes.PartCount > 1 && attributes.PartSizes == "" {
		return &objectParts{PartsCount: attributes.PartCount}, nil
	}
	page := &objectPartPage{PartNumberMarker: selection.partNumberMarker, MaxParts: min(selection.maxParts, maxPageSize)}
	lastNumber := min(page.PartNumberMarker+page.MaxParts, attributes.PartCount)
	if err := r.reserveMemory(max(lastNumber-page.PartNumberMarker, 0) * listEntrySize); err != nil {
		return nil, err
	}
	for number := page.PartNumberMarker + 1; number <= lastNumber; number++ {
		_, size, err := attributes.LocatePart(number, v.size)
		if err != nil {
			return nil, err
		}
		part := objectPart{PartNumber: number, Size: size}
		if value := attributes.GetPartChecksum(number); value.Algorithm != checksum.None {
			part.Checksums = []namedElement{newChecksumElement(value)}
		}
		page.Part, page.NextPartNumberMarker = append(page.Part, part), number
	}
	page.IsTruncated = page.MaxParts > 0 && lastNumber < attributes.PartCount
	return &objectParts{attributes.PartCount, page}, nil
}

func newChecksumElement(value checksum.Value) namedElement {
	return namedElement{xml.Name{Local: "Checksum" + value.Algorithm.String()}, value.String()}
}

// addDefaultChecksum gives an object that was uploaded without a checksum its CRC64NVME, crc.
func addDefaultChecksum(attributes metadata.Attributes, crc uint64) metadata.Attributes {
	if attributes.Checksum.Algorithm == checksum.None {
		attributes.Checksum = checksum.FromCRC64NVME(crc)
	}
	return attributes
}
