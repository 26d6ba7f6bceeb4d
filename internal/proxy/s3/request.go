package s3

import (
	"encoding/binary"
	"encoding/hex"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3/copyrun"
	"ecstore/internal/proxy/s3/httpserver"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/proxy/s3/sts"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
)

const (
	maxKeyLength = 1024
	// maxParameterCount keeps linear searches through the query cheap.
	maxParameterCount = 256
)

// request is the state of one S3 request. It is pooled, so nothing may refer to it after its
// handler has returned.
type request struct {
	*httpserver.Exchange
	server    *Server
	config    *Config
	id        uint64
	now       time.Time
	operation *operation

	// path is the decoded path; bucketName and key are empty above their level.
	path, bucketName, key string
	query                 uri.Query

	signature sigv4.Signature
	caller
	// session is nil unless the request is signed with temporary credentials.
	session *sts.Session
	// stsCall is nil unless the request is a call of STS.
	stsCall *stsCall
	// bucket is not nil in the handler of an operation on an existing bucket.
	bucket *catalog.Bucket
	// canReadTags is set for GetObject and HeadObject if the caller has policy.GetObjectTagging.
	canReadTags bool
	// hasWaitedForFIN says that waitForLateFIN has waited after the last input of the request.
	hasWaitedForFIN bool
	// versionID is nil unless the request addresses one version of a key in a versioned bucket.
	versionID *object.HistoryID
	// condition is nil unless the request is a conditional write.
	condition *object.Condition
	// stampedWrite is nil unless the request is a write with a stamp.
	stampedWrite *stamp.Write
	// idAfterLoss is zero unless the request replaces a version whose state cannot be read, which takes an unconditional write.
	idAfterLoss object.HistoryID
	// copyRunGuard is nil unless the request is a write with the token of a copy run.
	copyRunGuard *copyrun.Guard
	// storedSize is the size of the object or part that the request has stored, for the log.
	storedSize int64
	// heartbeat is not nil between startHeartbeat and stopHeartbeat.
	heartbeat *heartbeat

	// These are the state of GetObject and HeadObject while they are suspended.
	preconditions conditions
	verifiesBody  bool
	pendingGet    object.PendingGet
	result        object.Object

	// payload and document back the results of openPayload and readBody. document is pooled.
	payload  payload
	document []byte
	// memory is the part of budget that the request holds.
	budget *transfer.Budget
	memory transfer.MemoryPermit
	// refusal, if not nil, is the reason for which IsCanceled has returned true for a connected client.
	refusal atomic.Pointer[error]
	// probeMutex serializes PollProbe for the concurrent changes of DeleteObjects.
	probeMutex sync.Mutex
	// hasAwaitedProbe says that a change has lacked a proof, and hasExhaustedProbes that the response had no bytes for its probe.
	hasAwaitedProbe, hasExhaustedProbes atomic.Bool
}

// parseTarget decodes the path exactly once and never normalizes it, because keys are opaque.
func (r *request) parseTarget(domains []string) (err error) {
	r.path, err = url.PathUnescape(r.RawPath)
	if err != nil || !strings.HasPrefix(r.path, "/") {
		return s3err.InvalidURI.Errorf("path %.64q is not an absolute, percent-encoded path", r.RawPath)
	}
	if count := strings.Count(r.RawQuery, "&") + 1; count > maxParameterCount {
		return s3err.InvalidURI.Errorf("parameter count %d exceeds the limit of %d", count, maxParameterCount)
	}
	if r.query, err = uri.AppendQuery(r.query, r.RawQuery); err != nil {
		return s3err.InvalidURI.Errorf("invalid query: %v", err)
	}
	r.bucketName = getHostBucket(r.Headers, domains)
	if r.bucketName != "" {
		r.key = r.path[1:]
	} else {
		r.bucketName, r.key, _ = strings.Cut(r.path[1:], "/")
		if r.bucketName == "" && r.path != "/" {
			return s3err.InvalidBucketName.Errorf("the bucket name is empty")
		}
	}
	return validateKey(r.key)
}

// normalizeHost removes what does not distinguish DNS names: the port, the case and the dot of the root.
func normalizeHost(host string) string {
	host, _, _ = strings.Cut(host, ":")
	return strings.ToLower(strings.Trim(host, ". "))
}

func normalizeDomains(domains []string) (normalized []string) {
	for _, domain := range domains {
		normalized = append(normalized, normalizeHost(domain))
	}
	return normalized
}

// getHostBucket returns the bucket of a virtual-hosted request, or "". The longest domain wins.
func getHostBucket(headers httpheader.List, domains []string) string {
	if len(domains) == 0 {
		return ""
	}
	host, bucketName := normalizeHost(headers.Get("host")), ""
	for _, domain := range domains {
		prefix, found := strings.CutSuffix(host, domain)
		if found && prefix == "" {
			return ""
		}
		if name, isSubdomain := strings.CutSuffix(prefix, "."); found && isSubdomain && (bucketName == "" || len(name) < len(bucketName)) {
			bucketName = name
		}
	}
	return bucketName
}

// validateKey keeps keys out of the namespaces and suffixes of object.FormatUploadKey, which
// consist of bytes that UTF-8 never contains, and refuses NUL, which would sort before a suffix.
func validateKey(key string) error {
	if len(key) > maxKeyLength {
		return s3err.KeyTooLongError.Errorf("key length %d exceeds the limit of %d bytes", len(key), maxKeyLength)
	}
	if !utf8.ValidString(key) || strings.IndexByte(key, 0) >= 0 {
		return s3err.InvalidURI.Errorf("key %.64q is not UTF-8 or contains NUL", key)
	}
	return nil
}

func (r *request) getStoreKey() string { return r.bucket.FormatKey(r.key) }

func (r *request) appendID(buffer []byte) []byte {
	var id [8]byte
	binary.BigEndian.PutUint64(id[:], r.id)
	return hex.AppendEncode(buffer, id[:])
}

// sendStatus answers without a body.
func (r *request) sendStatus(status int) error {
	r.Send(status, nil)
	return nil
}
