package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"net/netip"
	"regexp"
	"strings"

	"ecstore/internal/catalog"
	"ecstore/internal/object"
	"ecstore/internal/s3/s3err"
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

func validateBucketName(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || !bucketNamePattern.MatchString(name) ||
		strings.Contains(name, "..") || strings.Contains(name, ".-") || strings.Contains(name, "-.") {
		return s3err.InvalidBucketName.Errorf("bucket name %.64q must be a lower-case DNS name of 3 to 63 characters", name)
	}
	return nil
}

func (s *Server) createBucket(r *request) error {
	if err := validateBucketName(r.bucketName); err != nil {
		return err
	}
	if err := s.checkBucketConfiguration(r); err != nil {
		return err
	}
	bucket := catalog.Bucket{Name: r.bucketName, Created: r.now.UTC(), PublicRead: r.Headers.Get("x-amz-acl") == "public-read"}
	err := s.config.Catalog.CreateBucket(context.Background(), bucket)
	if errors.Is(err, catalog.ErrBucketExists) && s.config.Region == DefaultRegion {
		// In this region AWS accepts the repeated creation of a bucket. It would also reset the
		// ACL; the request is refused instead if that would change anything.
		if existing, getError := s.getBucket(r.bucketName); getError == nil && existing.PublicRead == bucket.PublicRead {
			err = nil
		}
	}
	if err != nil {
		return convertCatalogError(err)
	}
	r.AddHeader("Location", "/"+r.bucketName)
	return r.sendStatus(http.StatusOK)
}

func (s *Server) checkBucketConfiguration(r *request) error {
	body, err := r.readBody(maxDocumentSize)
	if err != nil || len(body) == 0 {
		return err
	}
	var configuration struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Unsupported        []xml.Name `xml:",any"`
	}
	if err := decodeXML(body, &configuration); err != nil {
		return err
	}
	if len(configuration.Unsupported) > 0 {
		return s3err.NotImplemented.Errorf("element %.64q is not supported", configuration.Unsupported[0].Local)
	}
	if region := configuration.LocationConstraint; region != "" && region != s.config.Region {
		return s3err.IllegalLocationConstraintException.Errorf("LocationConstraint is %.64q, but the region is %q", region, s.config.Region)
	}
	return nil
}

func (s *Server) headBucket(r *request) error {
	r.AddHeader("x-amz-bucket-region", s.config.Region)
	return r.sendStatus(http.StatusOK)
}

func (s *Server) deleteBucket(r *request) error {
	page, err := s.config.Store.List(object.ListRequest{Prefix: object.FormatKey(r.bucketName, ""), Limit: 1})
	if err != nil {
		return err
	}
	if len(page.Entries) > 0 || page.Truncated {
		return s3err.BucketNotEmpty.Errorf("bucket %q contains objects", r.bucketName)
	}
	if err := s.config.Catalog.DeleteBucket(context.Background(), r.bucketName); err != nil {
		return convertCatalogError(err)
	}
	return r.sendStatus(http.StatusNoContent)
}

type ownerElement struct{ ID, DisplayName string }

var owner = &ownerElement{ID: ownerID, DisplayName: ownerID}

func (s *Server) listBuckets(r *request) error {
	buckets, err := s.config.Catalog.ListBuckets(context.Background())
	if err != nil {
		return convertCatalogError(err)
	}
	type bucketElement struct{ Name, CreationDate, BucketRegion string }
	document := struct {
		Owner   *ownerElement
		Buckets struct{ Bucket []bucketElement }
	}{Owner: owner}
	for _, bucket := range buckets {
		if canUseBucket(r.accessKey, bucket.Name) {
			document.Buckets.Bucket = append(document.Buckets.Bucket, bucketElement{bucket.Name, formatXMLTime(bucket.Created), s.config.Region})
		}
	}
	return r.sendDocument("ListAllMyBucketsResult", document)
}

func (s *Server) getBucketLocation(r *request) error {
	region := s.config.Region
	if region == DefaultRegion {
		region = ""
	}
	return r.sendDocument("LocationConstraint", region)
}

func (s *Server) getBucketVersioning(r *request) error {
	return r.sendDocument("VersioningConfiguration", struct{}{})
}

func (s *Server) getObjectLockConfiguration(*request) error {
	return s3err.ObjectLockConfigurationNotFoundError.Errorf("the bucket has no object lock configuration")
}
