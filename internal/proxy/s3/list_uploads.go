package s3

import (
	"ecstore/internal/proxy/s3/multipart"
	"ecstore/internal/s3api/checksum"
	"ecstore/internal/s3api/s3err"
)

// uploadElements describes an upload.
type uploadElements struct {
	Key              xmlText
	UploadID         string `xml:"UploadId"`
	Initiator, Owner *ownerElement
	StorageClass     string
	Initiated        string `xml:",omitempty"`
}

type uploadListDocument struct {
	Bucket             string
	KeyMarker          xmlText
	UploadIDMarker     string `xml:"UploadIdMarker"`
	NextKeyMarker      xmlText
	NextUploadIDMarker string `xml:"NextUploadIdMarker"`
	MaxUploads         int
	pageElements
	Upload []uploadElements
}

func (s *Server) listMultipartUploads(r *request) error {
	l, err := r.parseListing("key-marker", "max-uploads")
	if err != nil {
		return err
	}
	document := uploadListDocument{
		Bucket: r.bucketName, KeyMarker: l.encodeKey(l.marker), UploadIDMarker: r.query.Get("upload-id-marker"),
		MaxUploads: l.limit, pageElements: l.newPageElements(false),
	}
	var afterID *multipart.ID
	if l.marker != "" && document.UploadIDMarker != "" {
		id, err := multipart.ParseID(document.UploadIDMarker)
		if err != nil {
			return s3err.InvalidArgument.Errorf("upload-id-marker %.64q is not an upload ID", document.UploadIDMarker)
		}
		afterID = &id
	}
	var entries []multipart.Entry
	if l.limit > 0 {
		if entries, document.IsTruncated, err = multipart.ListUploads(s.config.Store, l.getStoreRequest(), afterID); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		key := l.encodeKey(entry.Key[len(l.bucketPrefix):])
		document.NextKeyMarker, document.NextUploadIDMarker = key, ""
		if entry.IsPrefix {
			document.CommonPrefixes = append(document.CommonPrefixes, prefixElement{key})
			continue
		}
		document.NextUploadIDMarker = entry.ID.String()
		document.Upload = append(document.Upload,
			uploadElements{key, entry.ID.String(), owner, owner, storageClass, formatXMLTime(entry.ID.GetCreationTime())})
	}
	return r.sendDocument("ListMultipartUploadsResult", document)
}

type partElement struct {
	PartNumber         int
	LastModified, ETag string
	Size               int64
	Checksums          []namedElement `xml:",any"`
}

type partListDocument struct {
	Bucket string
	uploadElements
	PartNumberMarker, NextPartNumberMarker, MaxParts int
	IsTruncated                                      bool
	ChecksumAlgorithm, ChecksumType                  string `xml:",omitempty"`
	Part                                             []partElement
}

func (s *Server) listParts(r *request) error {
	upload, record, err := s.getUpload(r)
	if err != nil {
		return err
	}
	document := partListDocument{Bucket: r.bucketName, uploadElements: uploadElements{newXMLText(r.key), upload.ID.String(), owner, owner, storageClass, ""}}
	if record.Algorithm != checksum.None {
		document.ChecksumAlgorithm, document.ChecksumType = record.Algorithm.String(), record.GetChecksumType()
	}
	if document.PartNumberMarker, err = r.parseCount("part-number-marker", 0); err != nil {
		return err
	}
	if document.MaxParts, err = r.parseCount("max-parts", maxPageSize); err != nil {
		return err
	}
	var parts []multipart.Part
	document.MaxParts = min(document.MaxParts, maxPageSize)
	if document.MaxParts > 0 {
		if err := r.admitListing(document.MaxParts); err != nil {
			return err
		}
		if parts, document.IsTruncated, err = upload.ListParts(s.config.Store, document.PartNumberMarker, document.MaxParts); err != nil {
			return err
		}
	}
	for _, part := range parts {
		document.NextPartNumberMarker = part.Number
		document.Part = append(document.Part, partElement{
			part.Number, formatXMLTime(part.LastModified), part.Attributes.FormatETag(), part.Size, formatChecksumElements(&part.Attributes, false),
		})
	}
	return r.sendDocument("ListPartsResult", document)
}
