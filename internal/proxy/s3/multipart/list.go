package multipart

import (
	"strconv"
	"time"

	"ecstore/internal/object"
	"ecstore/internal/s3api/metadata"
)

// Part is one uploaded part.
type Part struct {
	Number       int
	Size         int64
	LastModified time.Time
	Attributes   metadata.Attributes

	crc64NVME uint64
}

func decodePart(number int, info object.Info) (Part, error) {
	attributes, err := metadata.DecodeAttributes(info.Attributes)
	if err != nil {
		return Part{}, err
	}
	headers, err := metadata.DecodeHeaders(info.Headers)
	return Part{number, info.Size, headers.LastModified, attributes, info.Checksum}, err
}

// ListParts returns up to limit parts with numbers above afterNumber.
func (u Upload) ListParts(store object.Store, afterNumber, limit int) (parts []Part, isTruncated bool, err error) {
	prefix := u.formatPartPrefix()
	page, err := store.List(object.ListRequest{Prefix: prefix, StartAfter: u.formatPartKey(min(afterNumber, MaxPartNumber)), Limit: limit})
	if err != nil {
		return nil, false, err
	}
	parts = make([]Part, len(page.Entries))
	for index, entry := range page.Entries {
		number, err := strconv.Atoi(entry.Key[len(prefix):])
		if err != nil {
			return nil, false, err
		}
		if parts[index], err = decodePart(number, entry.Info); err != nil {
			return nil, false, err
		}
	}
	return parts, page.Truncated, nil
}

// Entry is an upload, or a common prefix in Key.
type Entry struct {
	Upload
	IsPrefix bool
}

// ListUploads lists uploads by key and then by creation time. The strings of request refer to
// object store keys. If afterID is not nil, the later uploads to request.StartAfter are included.
func ListUploads(store object.Store, request object.ListRequest, afterID *ID) (entries []Entry, isTruncated bool, err error) {
	request.Prefix = object.UploadNamespace + request.Prefix
	if afterID != nil {
		request.StartAfter = Upload{request.StartAfter, *afterID}.formatRecordKey()
	} else if request.StartAfter != "" {
		request.StartAfter = object.FormatUploadKey(request.StartAfter, "\xff")
	}
	request.ReduceHeaders = func(string) string { return "" }
	page, err := store.List(request)
	if err != nil {
		return nil, false, err
	}
	entries = make([]Entry, len(page.Entries))
	for index, entry := range page.Entries {
		if entry.IsPrefix {
			entries[index] = Entry{Upload{Key: entry.Key[len(object.UploadNamespace):]}, true}
		} else if entries[index].Upload, err = parseKey(entry.Key); err != nil {
			return nil, false, err
		}
	}
	return entries, page.Truncated, nil
}
