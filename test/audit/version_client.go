package audit

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// DeleteVersion deletes the version or the delete marker with versionID.
func (c *Client) DeleteVersion(key, versionID string) *Request {
	return c.recordDelete(&Request{Kind: KindDeleteVersion, Key: key, RequestedID: versionID})
}

// RestoreVersion writes a copy of source, which is no delete marker, as the current version of its key.
func (c *Client) RestoreVersion(source Entry) *Request {
	r := &Request{Kind: KindRestore, Key: source.Key, RequestedID: source.VersionID, SourceETag: source.ETag}
	return c.recordCopy(r, &s3.CopyObjectInput{CopySource: aws.String(c.Bucket + "/" + source.Key + "?versionId=" + source.VersionID)})
}

// versionsPage is parsed here because the SDK separates the delete markers from the versions, and so loses their order.
type versionsPage struct {
	IsTruncated         bool
	NextKeyMarker       string
	NextVersionIDMarker string `xml:"NextVersionIdMarker"`
	Elements            []struct {
		XMLName   xml.Name
		Key, ETag string
		Size      int64
		VersionID string `xml:"VersionId"`
		IsLatest  bool
	} `xml:",any"`
}

// ListVersions records a complete listing of prefix as one request, or else only the page that has failed.
func ListVersions(pickClient func() *Client, prefix string, pageSize int) *Request {
	query := url.Values{"versions": {""}, "prefix": {prefix}, "max-keys": {fmt.Sprint(pageSize)}}
	for previous := new(Request); ; {
		c, r := pickClient(), &Request{Kind: KindListVersions, Key: prefix}
		var page versionsPage
		c.execute(r, func(ctx context.Context) error {
			body, err := c.sendBucketRequest(ctx, http.MethodGet, query, nil, nil)
			if err != nil {
				return err
			}
			return xml.Unmarshal(body, &page)
		})
		if r.isSuccess() {
			r.Start, r.Entries = cmp.Or(previous.Start, r.Start), previous.Entries
			for _, e := range page.Elements {
				if e.XMLName.Local == "Version" || e.XMLName.Local == "DeleteMarker" {
					r.Entries = append(r.Entries, Entry{e.Key, e.ETag, e.Size, e.VersionID, e.IsLatest})
				}
			}
		}
		if !r.isSuccess() || !page.IsTruncated {
			c.Recorder.addRequest(*r)
			return r
		}
		query.Set("key-marker", page.NextKeyMarker)
		query.Set("version-id-marker", page.NextVersionIDMarker)
		previous = r
	}
}
