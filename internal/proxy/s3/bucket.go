package s3

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"ecstore/internal/control/catalog"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// bucketIDLength base32 digits distinguish the buckets of one name. Every store key contains them.
const bucketIDLength = 8

func (s *Server) createBucket(r *request) error {
	if _, err := netip.ParseAddr(r.bucketName); err == nil || !catalog.IsValidBucketName(r.bucketName) {
		return s3err.InvalidBucketName.Errorf("bucket name %.64q must be a lower-case DNS name of 3 to 63 characters", r.bucketName)
	}
	tags, err := s.parseBucketConfiguration(r)
	if err != nil {
		return err
	}
	bucket := catalog.Bucket{Name: r.bucketName, Created: r.now.UTC(), PublicRead: r.hasPublicReadHeader(), Tags: tags}
	bucket.ID = rand.Text()[:bucketIDLength]
	// These settings would otherwise give a session that may only create buckets the effect of the calls that change them.
	if bucket.PublicRead && !r.isAllowedBySession(bucket.Name, policy.PutBucketACL, "") || tags != "" && !r.isAllowedBySession(bucket.Name, policy.PutBucketTagging, "") {
		return errAccessDenied
	}
	if err := s.ensureBucket(r.newChangeContext(), r.caller, bucket); err != nil {
		return err
	}
	r.AddHeader("Location", "/"+r.bucketName)
	return r.sendStatus(http.StatusOK)
}

// ensureBucket creates bucket, or accepts an equivalent one.
func (s *Server) ensureBucket(ctx context.Context, c caller, bucket catalog.Bucket) (err error) {
	if c.hasPermission(bucket.Name, policy.CreateBucket, "") {
		err = s.config.Catalog.CreateBucket(ctx, bucket)
	} else {
		_, err = s.config.Catalog.GetBucket(context.Background(), bucket.Name)
		if err == nil {
			err = catalog.ErrBucketExists
		} else if errors.Is(err, catalog.ErrNoSuchBucket) {
			return errAccessDenied
		}
	}
	if !errors.Is(err, catalog.ErrBucketExists) {
		return convertCatalogError(err)
	}
	existing, err := s.getBucket(bucket.Name)
	if err == nil && c.accessKey != nil && !c.accessKey.ReadOnly {
		// The new revision makes a pending DeleteBucket probe its client again, which may have left before this request.
		err = s.updateMarkedBucket(existing, func(*catalog.Bucket) {})
	}
	if err != nil {
		if classifyError(err).Code != s3err.NoSuchBucket {
			return err
		} else if err := catalog.CheckClient(ctx); err != nil {
			return err
		}
		return s.ensureBucket(ctx, c, bucket)
	}
	// In DefaultRegion AWS accepts the repeated creation of a bucket. It would also reset the
	// ACL; the request is refused instead if it would change anything.
	if s.config.Region == DefaultRegion && existing.PublicRead == bucket.PublicRead && (bucket.Tags == "" || bucket.Tags == existing.Tags) {
		return nil
	}
	return convertCatalogError(catalog.ErrBucketExists)
}

// parseBucketConfiguration checks the body of CreateBucket, and returns the value of catalog.Bucket.Tags.
func (s *Server) parseBucketConfiguration(r *request) (tags string, _ error) {
	body, err := r.readBody(maxDocumentSize)
	if err != nil || len(body) == 0 {
		return "", err
	}
	var configuration struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Tags               metadata.TagSet
		Unsupported        []xml.Name `xml:",any"`
	}
	if err := decodeXML(body, &configuration); err != nil {
		return "", err
	}
	if len(configuration.Unsupported) > 0 {
		return "", s3err.NotImplemented.Errorf("element %.64q is not supported", configuration.Unsupported[0].Local)
	}
	if region := configuration.LocationConstraint; region != "" && region != s.config.Region {
		return "", s3err.IllegalLocationConstraintException.Errorf("LocationConstraint is %.64q, but the region is %q", region, s.config.Region)
	}
	return s.encodeBucketTags(&configuration.Tags)
}

func (s *Server) headBucket(r *request) error {
	r.AddHeader("x-amz-bucket-region", s.config.Region)
	if r.accessKey != nil && s.supportsStamps() {
		r.AddHeader(stamp.BucketHeader, fmt.Sprintf("%x", computeOrigin(r.bucket, "")))
	}
	return r.sendStatus(http.StatusOK)
}

type ownerElement struct{ ID, DisplayName string }

var owner = &ownerElement{ID: ownerID, DisplayName: ownerID}

// listBuckets shows only the buckets that the access key may use.
func (s *Server) listBuckets(r *request) error {
	limit, err := r.parseCount("max-buckets", 0)
	if err != nil {
		return err
	}
	marker, err := decodeToken(r.query.Get("continuation-token"), "")
	if err != nil {
		return err
	}
	buckets, err := s.config.Catalog.ListBuckets(context.Background())
	if err != nil {
		return convertCatalogError(err)
	}
	type bucketElement struct{ Name, CreationDate, BucketRegion string }
	document := struct {
		Owner                     *ownerElement
		Buckets                   struct{ Bucket []bucketElement }
		Prefix, ContinuationToken string `xml:",omitempty"`
	}{Owner: owner, Prefix: r.query.Get("prefix")}
	isRegionSelected := cmp.Or(r.query.Get("bucket-region"), s.config.Region) == s.config.Region
	var listed []bucketElement
	for _, bucket := range buckets {
		if isRegionSelected && bucket.Name > marker && strings.HasPrefix(bucket.Name, document.Prefix) && isAllowedByKey(r.accessKey, bucket.Name, policy.ProbeBucket, "") {
			listed = append(listed, bucketElement{bucket.Name, formatXMLTime(bucket.Created), s.config.Region})
		}
	}
	slices.SortFunc(listed, func(a, b bucketElement) int { return strings.Compare(a.Name, b.Name) })
	if limit > 0 && len(listed) > limit {
		listed, document.ContinuationToken = listed[:limit], encodeToken(listed[limit-1].Name)
	}
	document.Buckets.Bucket = listed
	return r.sendDocument("ListAllMyBucketsResult", document)
}

func (s *Server) getBucketLocation(r *request) error {
	region := s.config.Region
	if region == DefaultRegion {
		region = ""
	}
	return r.sendDocument("LocationConstraint", region)
}

func (s *Server) getObjectLockConfiguration(*request) error {
	return s3err.ObjectLockConfigurationNotFoundError.Errorf("the bucket has no object lock configuration")
}
