package s3

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"ecstore/internal/object"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
)

const maxPageSize = 1000

// listing holds the parameters that the listings of objects, versions and uploads share.
type listing struct {
	bucketPrefix                    string
	prefix, delimiter, encodingType string
	marker                          string
	limit                           int
	// canResumeInPrefix says that the response has a continuation token, and followsSkippedKey is that of object.ListRequest.
	canResumeInPrefix, followsSkippedKey bool
}

func (r *request) parseListing(markerName, limitName string) (l listing, err error) {
	l = listing{
		bucketPrefix: r.bucket.FormatKey(""), prefix: r.query.Get("prefix"), delimiter: r.query.Get("delimiter"),
		encodingType: r.query.Get("encoding-type"), marker: r.query.Get(markerName),
	}
	for _, name := range []string{"prefix", "delimiter", markerName} {
		if validateKey(r.query.Get(name)) != nil {
			return l, s3err.InvalidArgument.Errorf("%s must be UTF-8 without NUL, of at most %d bytes", name, maxKeyLength)
		}
	}
	if l.encodingType != "" && l.encodingType != "url" {
		return l, s3err.InvalidArgument.Errorf("encoding-type %.64q is not url", l.encodingType)
	}
	if l.limit, err = r.parseCount(limitName, maxPageSize); err != nil {
		return l, err
	}
	l.limit = min(l.limit, maxPageSize)
	return l, r.admitListing(l.limit)
}

// admitListing waits for the rate limit first, so that a waiting listing holds no memory.
func (r *request) admitListing(entryCount int) error {
	if r.config.PaceListing != nil {
		if err := r.config.PaceListing(r.bucketName, r); err != nil {
			return err
		}
	}
	return r.reserveMemory(entryCount * listEntrySize)
}

// parseCount returns the value of a non-negative integer parameter.
func (r *request) parseCount(name string, defaultValue int) (int, error) {
	return parseCount(name, r.query.Get(name), defaultValue)
}

// parseCount parses text, the value of the parameter or header name.
func parseCount(name, text string, defaultValue int) (int, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, s3err.InvalidArgument.Errorf("%s %.64q is not a non-negative 32-bit integer", name, text)
	}
	return int(count), nil
}

func (l *listing) getStoreRequest() object.ListRequest {
	request := object.ListRequest{Prefix: l.bucketPrefix + l.prefix, Delimiter: l.delimiter, Limit: l.limit}
	if l.marker != "" {
		request.StartAfter = l.bucketPrefix + l.marker
	}
	return request
}

// encodeKey applies encoding-type.
func (l *listing) encodeKey(key string) xmlText {
	if l.encodingType == "url" {
		return xmlText{string(uri.AppendEscapedPath(make([]byte, 0, 128), key))}
	}
	return newXMLText(key)
}

// encodeOptionalKey returns nil, which omits the element, for an empty key.
func (l *listing) encodeOptionalKey(key string) *xmlText {
	if key == "" {
		return nil
	}
	return new(l.encodeKey(key))
}

type prefixElement struct{ Prefix xmlText }

// pageElements is the part of the response that all listings by key share.
type pageElements struct {
	Prefix         xmlText
	Delimiter      *xmlText
	EncodingType   string `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []prefixElement
}

func (l *listing) newPageElements(isTruncated bool) pageElements {
	return pageElements{Prefix: l.encodeKey(l.prefix), Delimiter: l.encodeOptionalKey(l.delimiter), EncodingType: l.encodingType, IsTruncated: isTruncated}
}

type objectElement struct {
	Key                xmlText
	VersionID          string `xml:"VersionId,omitempty"`
	IsLatest           bool   `xml:",omitempty"`
	LastModified, ETag string
	Size               int64
	StorageClass       string
	Owner              *ownerElement
	listedMetadata
}

// objectPage is one page of objects.
type objectPage struct {
	elements pageElements
	objects  []objectElement
	// nextMarker is empty unless the page is truncated.
	nextMarker string
	// endsWithSkippedKey says that nextMarker is a delete marker, and that the page is empty.
	endsWithSkippedKey bool
}

// explainFailure names the key that has blocked a listing, if err has one.
func (l *listing) explainFailure(err error) error {
	if unresolved, isUnresolved := errors.AsType[*object.UnresolvedKeyError](err); isUnresolved && errors.Is(err, object.ErrUnavailable) {
		key := object.GetPlacementKey(unresolved.Key)[len(l.bucketPrefix):]
		return fmt.Errorf("%w: %w", s3err.ServiceUnavailable.Errorf("key %q is unavailable; retry with backoff, or start the listing after it", key), err)
	}
	return err
}

// listPage fills the fields of each object that template leaves open.
func (s *Server) listPage(r *request, l *listing, template objectElement) (page objectPage, err error) {
	var stored object.ListPage
	var isDeleted []bool
	hasMetadata := r.parseMetadataParameter(l)
	if l.limit > 0 {
		request := l.getStoreRequest()
		// A marker within a common prefix would exclude the remainder of that.
		request.AllowsEmptyPage, request.FollowsSkippedKey = l.canResumeInPrefix || l.delimiter == "", l.followsSkippedKey
		if !hasMetadata {
			request.ReduceHeaders = metadata.RemoveLines
		}
		stored, err = s.config.Store.List(request)
		if err == nil && hasMetadata {
			isDeleted, err = s.readTags(stored.Entries)
		}
		if err != nil {
			return page, l.explainFailure(err)
		}
	}
	page.elements = l.newPageElements(stored.Truncated)
	if stored.SkippedKey != "" {
		page.nextMarker, page.endsWithSkippedKey = stored.SkippedKey[len(l.bucketPrefix):], true
	}
	page.objects = make([]objectElement, 0, len(stored.Entries))
	for index, entry := range stored.Entries {
		key := entry.Key[len(l.bucketPrefix):]
		if stored.Truncated {
			page.nextMarker = key
		}
		if entry.IsPrefix {
			page.elements.CommonPrefixes = append(page.elements.CommonPrefixes, prefixElement{l.encodeKey(key)})
			continue
		}
		if hasMetadata && isDeleted[index] {
			continue
		}
		listed, err := decodeVersion(&entry.Info)
		if err != nil {
			return page, err
		}
		template.Key, template.Size, template.StorageClass = l.encodeKey(key), listed.size, storageClass
		template.LastModified, template.ETag = formatXMLTime(listed.headers.LastModified), listed.attributes.FormatETag()
		page.objects = append(page.objects, template)
		if hasMetadata {
			page.objects[len(page.objects)-1].listedMetadata = s.describeMetadata(r, key, &listed, false)
		}
	}
	return page, nil
}

func (s *Server) listObjects(r *request) error {
	l, err := r.parseListing("marker", "max-keys")
	if err != nil {
		return err
	}
	page, err := s.listPage(r, &l, objectElement{Owner: owner})
	if err != nil {
		return err
	}
	return r.sendDocument("ListBucketResult", struct {
		Name       string
		Marker     xmlText
		NextMarker *xmlText
		MaxKeys    int
		pageElements
		Contents []objectElement
	}{r.bucketName, l.encodeKey(l.marker), l.encodeOptionalKey(page.nextMarker), l.limit, page.elements, page.objects})
}

func (s *Server) listObjectsV2(r *request) error {
	if listType := r.query.Get("list-type"); listType != "2" {
		return s3err.InvalidArgument.Errorf("list-type %.64q is not 2", listType)
	}
	l, err := r.parseListing("start-after", "max-keys")
	if err != nil {
		return err
	}
	startAfter := l.encodeOptionalKey(l.marker)
	var token *string
	if text, found := r.query.Lookup("continuation-token"); found {
		token = new(text)
		text, l.followsSkippedKey = strings.CutPrefix(text, skippedKeyTag)
		if l.marker, err = decodeToken(text, l.marker); err != nil {
			return err
		}
	}
	l.canResumeInPrefix = true
	var template objectElement
	if strings.EqualFold(r.query.Get("fetch-owner"), "true") {
		template.Owner = owner
	}
	page, err := s.listPage(r, &l, template)
	if err != nil {
		return err
	}
	nextToken := encodeToken(page.nextMarker)
	if page.endsWithSkippedKey {
		nextToken = skippedKeyTag + nextToken
	}
	return r.sendDocument("ListBucketResult", struct {
		Name                  string
		StartAfter            *xmlText
		ContinuationToken     *string
		NextContinuationToken string `xml:",omitempty"`
		MaxKeys, KeyCount     int
		pageElements
		Contents []objectElement
	}{
		r.bucketName, startAfter, token, nextToken,
		l.limit, len(page.objects) + len(page.elements.CommonPrefixes), page.elements, page.objects,
	})
}

// skippedKeyTag, which base64 does not use, starts the token of a page that endsWithSkippedKey.
const skippedKeyTag = "."

func encodeToken(marker string) string { return base64.RawURLEncoding.EncodeToString([]byte(marker)) }

// decodeToken returns defaultMarker for an empty token.
func decodeToken(token, defaultMarker string) (string, error) {
	marker, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || validateKey(string(marker)) != nil {
		return "", s3err.InvalidArgument.Errorf("continuation-token %.64q is invalid", token)
	}
	return cmp.Or(string(marker), defaultMarker), nil
}
