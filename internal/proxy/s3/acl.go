package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
)

const allUsersURI = "http://acs.amazonaws.com/groups/global/AllUsers"

type aclDocument struct {
	XMLName xml.Name `xml:"AccessControlPolicy"`
	Owner   *ownerElement
	Grants  []grantElement `xml:"AccessControlList>Grant"`
}

type grantElement struct {
	Grantee    granteeElement
	Permission string
}

type granteeElement struct {
	Namespace            string `xml:"xmlns:xsi,attr"`
	Type                 string `xml:"xsi:type,attr"`
	ID, DisplayName, URI string `xml:",omitempty"`
}

func (r *request) sendACL(isPublicRead bool) error {
	const namespace = "http://www.w3.org/2001/XMLSchema-instance"
	document := aclDocument{Owner: owner}
	if isPublicRead {
		document.Grants = []grantElement{{granteeElement{Namespace: namespace, Type: "Group", URI: allUsersURI}, "READ"}}
	}
	document.Grants = append(document.Grants,
		grantElement{granteeElement{Namespace: namespace, Type: "CanonicalUser", ID: ownerID, DisplayName: ownerID}, "FULL_CONTROL"})
	return r.sendDocument("AccessControlPolicy", document)
}

// parseACL accepts a canned ACL, which rejectUnsupported has checked, or an equivalent document.
func (r *request) parseACL() (isPublicRead bool, err error) {
	body, err := r.readBody(maxDocumentSize)
	if err != nil {
		return false, err
	}
	if canned, found := r.Headers.Lookup("x-amz-acl"); found == (len(body) > 0) {
		return false, s3err.InvalidRequest.Errorf("the request must have either x-amz-acl or a body")
	} else if found {
		return canned == "public-read", nil
	}
	var document aclDocument
	if err := decodeXML(body, &document); err != nil {
		return false, err
	}
	for _, grant := range document.Grants {
		if grant.Grantee.URI == allUsersURI && grant.Permission == "READ" {
			isPublicRead = true
		} else if grant.Grantee.ID != ownerID || grant.Permission != "FULL_CONTROL" {
			return false, s3err.NotImplemented.Errorf("only the ACLs private and public-read are supported")
		}
	}
	return isPublicRead, nil
}

func (s *Server) getBucketACL(r *request) error { return r.sendACL(r.bucket.PublicRead) }

func (s *Server) putBucketACL(r *request) error {
	isPublicRead, err := r.parseACL()
	if err != nil {
		return err
	}
	return s.updateBucketAccess(r, http.StatusOK, func(bucket *catalog.Bucket) { bucket.PublicRead = isPublicRead })
}

func (s *Server) getObjectACL(r *request) error {
	if _, err := s.readObject(r, object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true}); err != nil {
		return err
	}
	return r.sendACL(false)
}

func (r *request) hasPublicReadHeader() bool {
	return slices.Contains(r.Headers, httpheader.Field{Name: "x-amz-acl", Value: "public-read"})
}

// checkObjectACL accepts public-read only where it changes nothing, because objects store no ACL.
func (s *Server) checkObjectACL(r *request, isPublicRead bool) error {
	if isPublicRead && r.key != "" && !s.isAllowed(caller{}, r.bucket, policy.GetObject, r.key) {
		return s3err.NotImplemented.Errorf("the ACL public-read requires a bucket policy that grants s3:GetObject on key %.64q", r.key)
	}
	return nil
}

func (s *Server) putObjectACL(r *request) error {
	isPublicRead, err := r.parseACL()
	if err = cmp.Or(err, s.checkObjectACL(r, isPublicRead)); err != nil {
		return err
	}
	if _, err := s.readObject(r, object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true}); err != nil {
		return err
	}
	return r.sendStatus(http.StatusOK)
}
