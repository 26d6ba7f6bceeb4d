// Package sigv4 verifies AWS Signature Version 4, in the Authorization header or in the query.
package sigv4

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
)

const (
	algorithm        = "AWS4-HMAC-SHA256"
	timestampLayout  = "20060102T150405Z"
	maxClockSkew     = 15 * time.Minute
	maxExpirySeconds = 7 * 24 * 3600

	// UnsignedPayload is the payload hash of a body that the signature does not cover.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
	// TaggingLengthHeader takes the tags of an object from the start of the body. It must be signed, as x-amz-tagging must.
	TaggingLengthHeader = "x-ecstore-tagging-length"
)

// Request is the part of an HTTP request that a signature covers.
type Request struct {
	Method string
	// Path is the decoding of RawPath.
	Path, RawPath string
	Query         uri.Query
	Headers       httpheader.List
}

// Signature is the unverified claim of a request. AccessKeyID is empty for an anonymous request.
type Signature struct {
	AccessKeyID string

	scope         string // date/region/s3/aws4_request
	timestamp     string
	signedHeaders string
	payloadHash   string
	value         string
	isPresigned   bool
}

// Parse extracts the signature of request, and checks its scope and its validity at now.
func (v *Verifier) Parse(request *Request, now time.Time) (Signature, error) {
	authorization, hasHeader := request.Headers.Lookup("authorization")
	_, isPresigned := request.Query.Lookup("X-Amz-Algorithm")
	_, isVersion2 := request.Query.Lookup("AWSAccessKeyId")
	switch {
	case isVersion2 || strings.HasPrefix(authorization, "AWS "):
		return Signature{}, s3err.InvalidRequest.Errorf(
			"The authorization mechanism you have provided is not supported. Please use %s.", algorithm)
	case hasHeader && isPresigned:
		return Signature{}, s3err.InvalidArgument.Errorf("the request has both Authorization and X-Amz-Algorithm")
	case hasHeader:
		return v.parseHeader(request.Headers, authorization, now)
	case isPresigned:
		return v.parseQuery(request, now)
	}
	return Signature{}, nil
}

func (v *Verifier) parseHeader(headers httpheader.List, authorization string, now time.Time) (Signature, error) {
	var signature Signature
	fields, found := strings.CutPrefix(authorization, algorithm+" ")
	if !found {
		return signature, s3err.InvalidArgument.Errorf("the Authorization header must start with %s", algorithm)
	}
	var credential string
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			signature.signedHeaders = value
		case "Signature":
			signature.value = value
		default:
			return signature, s3err.AuthorizationHeaderMalformed.Errorf("unknown field %.64q", name)
		}
	}
	signature.timestamp, found = headers.Lookup("x-amz-date")
	if !found {
		if date, err := http.ParseTime(headers.Get("date")); err == nil {
			signature.timestamp = date.UTC().Format(timestampLayout)
		}
	}
	signedAt, err := parseTimestamp(signature.timestamp)
	if err != nil {
		return signature, s3err.AccessDenied.Errorf("a valid x-amz-date or Date header is required")
	}
	if err := v.parseCredential(&signature, credential, s3err.AuthorizationHeaderMalformed); err != nil {
		return signature, err
	}
	if now.Sub(signedAt).Abs() > maxClockSkew {
		return signature, s3err.RequestTimeTooSkewed.Errorf("request time %s differs from server time %s by more than %s",
			signature.timestamp, now.UTC().Format(timestampLayout), maxClockSkew)
	}
	signature.payloadHash, found = headers.Lookup("x-amz-content-sha256")
	if !found {
		return signature, s3err.InvalidRequest.Errorf("the x-amz-content-sha256 header is required")
	}
	return signature, nil
}

func (v *Verifier) parseQuery(request *Request, now time.Time) (Signature, error) {
	query, malformed := request.Query, s3err.AuthorizationQueryParametersError
	signature := Signature{
		timestamp: query.Get("X-Amz-Date"), signedHeaders: query.Get("X-Amz-SignedHeaders"),
		value: query.Get("X-Amz-Signature"), payloadHash: UnsignedPayload, isPresigned: true,
	}
	if value, found := request.Headers.Lookup("x-amz-content-sha256"); found {
		signature.payloadHash = value
	} else if value, found := query.Lookup("X-Amz-Content-Sha256"); found {
		signature.payloadHash = value
	}
	if query.Get("X-Amz-Algorithm") != algorithm {
		return signature, malformed.Errorf("X-Amz-Algorithm must be %s", algorithm)
	}
	signedAt, err := parseTimestamp(signature.timestamp)
	if err != nil {
		return signature, malformed.Errorf("X-Amz-Date %.64q does not have the form %s", signature.timestamp, timestampLayout)
	}
	expirySeconds, err := strconv.Atoi(query.Get("X-Amz-Expires"))
	if err != nil || expirySeconds < 0 || expirySeconds > maxExpirySeconds {
		return signature, malformed.Errorf("X-Amz-Expires must be between 0 and %d", maxExpirySeconds)
	}
	if err := v.parseCredential(&signature, query.Get("X-Amz-Credential"), malformed); err != nil {
		return signature, err
	}
	if signedAt.Sub(now) > maxClockSkew {
		return signature, s3err.AccessDenied.Errorf("Request is not valid yet")
	}
	if now.Sub(signedAt) > time.Duration(expirySeconds)*time.Second {
		return signature, s3err.AccessDenied.Errorf("Request has expired")
	}
	return signature, nil
}

var errTimestamp = errors.New("the timestamp is no valid time of the form " + timestampLayout)

// parseTimestamp is time.Parse with timestampLayout, but several times faster.
func parseTimestamp(text string) (time.Time, error) {
	if len(text) != len(timestampLayout) || text[dateLength] != 'T' || text[len(text)-1] != 'Z' {
		return time.Time{}, errTimestamp
	}
	date, isDate := parseDigits(text[:dateLength])
	clock, isClock := parseDigits(text[dateLength+1 : len(text)-1])
	month, day, hour, minute, second := date/100%100, date%100, clock/10000, clock/100%100, clock%100
	result := time.Date(date/10000, time.Month(month), day, hour, minute, second, 0, time.UTC)
	// time.Date moves a day that its month lacks into the next month.
	if !isDate || !isClock || month < 1 || month > 12 || day < 1 || hour > 23 || minute > 59 || second > 59 || day > 28 && result.Day() != day {
		return time.Time{}, errTimestamp
	}
	return result, nil
}

func parseDigits(text string) (value int, isValid bool) {
	for _, digit := range []byte(text) {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		value = 10*value + int(digit-'0')
	}
	return value, true
}

// parseCredential requires a valid signature.timestamp.
func (v *Verifier) parseCredential(signature *Signature, credential string, malformed s3err.Code) error {
	signature.AccessKeyID, signature.scope, _ = strings.Cut(credential, "/")
	if signature.AccessKeyID == "" || signature.signedHeaders == "" || signature.value == "" {
		return malformed.Errorf("Credential, SignedHeaders and Signature are required")
	}
	date := signature.timestamp[:dateLength]
	suffix, hasDate := strings.CutPrefix(signature.scope, date)
	expectedSuffix := v.scopeSuffix
	if v.acceptsAnyRegion {
		region, _, _ := strings.Cut(strings.TrimPrefix(suffix, "/"), "/")
		expectedSuffix = "/" + region + v.scopeSuffix
	}
	if !hasDate || suffix != expectedSuffix {
		return malformed.Errorf("credential scope %.64q is wrong; expected %.128q", signature.scope, date+expectedSuffix)
	}
	return nil
}
