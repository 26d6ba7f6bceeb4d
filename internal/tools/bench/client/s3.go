package client

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"net/http"
	"time"

	"ecstore/internal/tools/bench/history"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

// s3Dialect encodes path-style S3 requests with Signature Version 4. It shares
// no code with the server's verifier, so each checks the other.
type s3Dialect struct {
	region, accessKey, secretKey string

	// These fields are valid for the Unix second cachedSecond.
	cachedSecond     int64
	timestamp, scope string
	signingMAC       hash.Hash

	scratch, body message
	digest        [sha256.Size]byte
}

func (d *s3Dialect) getTagHeader() (name, valuePrefix string) {
	return "X-Ecstore-Tagging", tagName + "="
}

func (d *s3Dialect) appendCreateBucket(output *message, host, path string) {
	output.appendRequestLine(http.MethodPut, []byte(path), "", host)
	d.appendSignature(output, http.MethodPut, "", &objectRequest{host: host, path: []byte(path)})
	output.append("Content-Length: 0\r\n\r\n")
}

func (d *s3Dialect) appendObjectRequest(output *message, request *objectRequest) {
	method := methods[request.Kind]
	if request.Kind != history.UpdateTags {
		output.appendRequestLine(method, request.path, "", request.host)
		d.appendSignature(output, method, "", request)
		output.appendEntityHeaders(request)
		output.append("\r\n")
		return
	}
	output.appendRequestLine(method, request.path, "?tagging", request.host)
	d.appendSignature(output, method, "tagging=", request)
	d.body = d.body[:0]
	d.body.appendNumber(`<Tagging xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><TagSet><Tag><Key>`+tagName+`</Key><Value>`,
		int64(request.writeID), `</Value></Tag></TagSet></Tagging>`)
	bodyMD5 := md5.Sum(d.body)
	output.append("Content-MD5: ")
	*output = base64.StdEncoding.AppendEncode(*output, bodyMD5[:])
	output.appendNumber("\r\nContent-Length: ", int64(len(d.body)), "\r\n")
	output.appendBytes("\r\n", d.body, "")
}

// appendSignature appends the x-amz-* headers and the Authorization header.
func (d *s3Dialect) appendSignature(output *message, method, canonicalQuery string, request *objectRequest) {
	d.refreshTimestamp()
	d.scratch = d.scratch[:0]
	d.scratch.append(method)
	d.scratch.appendBytes("\n", request.path, "\n")
	d.scratch.append(canonicalQuery, "\nhost:", request.host, "\nx-amz-content-sha256:"+unsignedPayload+"\nx-amz-date:", d.timestamp, "\n")
	output.append("X-Amz-Content-Sha256: "+unsignedPayload+"\r\nX-Amz-Date: ", d.timestamp, "\r\n")
	signedHeaders := "host;x-amz-content-sha256;x-amz-date"
	if request.Kind.IsPut() {
		signedHeaders = "host;x-amz-content-sha256;x-amz-date;x-amz-tagging"
		d.scratch.appendNumber("x-amz-tagging:"+tagName+"=", int64(request.writeID), "\n")
		output.appendNumber("X-Amz-Tagging: "+tagName+"=", int64(request.writeID), "\r\n")
	}
	d.scratch.append("\n", signedHeaders, "\n"+unsignedPayload)
	d.digest = sha256.Sum256(d.scratch)

	d.scratch = d.scratch[:0]
	d.scratch.append("AWS4-HMAC-SHA256\n", d.timestamp, "\n", d.scope, "\n")
	d.scratch = hex.AppendEncode(d.scratch, d.digest[:])
	d.signingMAC.Reset()
	d.signingMAC.Write(d.scratch)
	output.append("Authorization: AWS4-HMAC-SHA256 Credential=", d.accessKey, "/", d.scope, ", SignedHeaders=", signedHeaders, ", Signature=")
	*output = hex.AppendEncode(*output, d.signingMAC.Sum(d.digest[:0]))
	output.append("\r\n")
}

// refreshTimestamp formats the time once per second and derives the signing key once per day.
func (d *s3Dialect) refreshTimestamp() {
	const secondsPerDay = 24 * 60 * 60
	now := time.Now().UTC()
	if now.Unix() == d.cachedSecond {
		return
	}
	d.timestamp = now.Format("20060102T150405Z")
	if now.Unix()/secondsPerDay != d.cachedSecond/secondsPerDay {
		date := d.timestamp[:len("20060102")]
		d.scope = date + "/" + d.region + "/s3/aws4_request"
		d.signingMAC = hmac.New(sha256.New, []byte("AWS4"+d.secretKey))
		for _, part := range []string{date, d.region, "s3", "aws4_request"} {
			d.signingMAC.Write([]byte(part))
			d.signingMAC = hmac.New(sha256.New, d.signingMAC.Sum(nil))
		}
	}
	d.cachedSecond = now.Unix()
}
