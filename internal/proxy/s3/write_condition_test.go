package s3_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
)

// conditionalWrites has the calls that write data to key under the SDK's parameters IfMatch and IfNoneMatch.
var conditionalWrites = map[string]func(f *fixture, key, data string, ifMatch, ifNoneMatch *string) error{
	"PutObject": func(f *fixture, key, data string, ifMatch, ifNoneMatch *string) error {
		_, err := f.client.PutObject(f.Context(), &awss3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(data), IfMatch: ifMatch, IfNoneMatch: ifNoneMatch})
		return err
	},
	"CopyObject": func(f *fixture, key, data string, ifMatch, ifNoneMatch *string) error {
		f.putObject("source", []byte(data))
		_, err := f.client.CopyObject(f.Context(), &awss3.CopyObjectInput{Bucket: bucket, Key: &key, CopySource: aws.String("tiles/source"), IfMatch: ifMatch, IfNoneMatch: ifNoneMatch})
		return err
	},
	"CompleteMultipartUpload": func(f *fixture, key, data string, ifMatch, ifNoneMatch *string) error {
		u := f.createUpload(key, "", "")
		return u.completeIf(u.putPart(1, []byte(data)), ifMatch, ifNoneMatch)
	},
}

func (u upload) completeIf(part types.CompletedPart, ifMatch, ifNoneMatch *string) error {
	_, err := u.client.CompleteMultipartUpload(u.Context(), &awss3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}}, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch,
	})
	return err
}

var anyETag = aws.String("*")

// runOnEachStore runs test on each implementation of object.Store.
func runOnEachStore(t *testing.T, test func(*fixture)) {
	t.Parallel()
	t.Run("memory", func(t *testing.T) { test(newFixture(t)) })
	t.Run("cluster", func(t *testing.T) {
		test(newClusterFixture(t, storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now))
	})
}

func TestConditionalWrites(t *testing.T) {
	runOnEachStore(t, func(f *fixture) {
		for name, write := range conditionalWrites {
			for _, size := range []int{1, 3 << 20} {
				key, first, second := fmt.Sprint(name, size), strings.Repeat("1", size), strings.Repeat("2", size)
				requireCode(f, "NoSuchKey", write(f, key, "x", anyETag, nil))
				require.NoError(f, write(f, key, first, nil, anyETag), key)
				requireCode(f, "PreconditionFailed", write(f, key, "x", nil, anyETag))
				etag := *f.requireContent(key, []byte(first)).ETag
				for _, other := range []string{`"other"`, "W/" + etag, `""`} {
					requireCode(f, "PreconditionFailed", write(f, key, "x", &other, nil))
				}
				f.requireStatus(200, f.putTag(key, "old"))
				require.NoError(f, write(f, key, second, aws.String(`"other", `+etag), nil), key)
				requireCode(f, "PreconditionFailed", write(f, key, "x", &etag, nil))
				etag = *f.requireContent(key, []byte(second)).ETag
				require.NotContains(f, f.sendSigned("HEAD", "/tiles/"+key, "").Header.Get("X-Ecstore-Tagging"), "old")
				require.NoError(f, write(f, key, "3", aws.String(strings.Trim(etag, `"`)), nil), key)
				require.NoError(f, write(f, key, "4", anyETag, nil), key)
				f.requireContent(key, []byte("4"))
				f.requireStatus(204, f.sendSigned("DELETE", "/tiles/"+key, ""))
				requireCode(f, "NoSuchKey", write(f, key, "x", &etag, nil))
				require.NoError(f, write(f, key, "5", nil, anyETag), key)
				f.requireContent(key, []byte("5"))
			}
		}
	})
}

// A conditional write sorts directly after its base, but must not inherit its date.
func TestConditionalWriteHasItsOwnDate(t *testing.T) {
	t.Parallel()
	var minutes atomic.Int64
	start := time.Now().Truncate(time.Second).Add(-10 * time.Minute)
	cluster, now := storagetest.StartCluster(t, protocol.SlotCount, 1), func() time.Time { return start.Add(time.Duration(minutes.Load()) * time.Minute) }
	cluster.WallClock.Store(&now)
	f := newClusterFixture(t, cluster, now)
	for name, write := range conditionalWrites {
		var previousDate string
		for step, condition := range [][2]*string{{nil, anyETag}, {anyETag, nil}, {nil, anyETag}} {
			if step == 2 {
				f.requireStatus(204, f.sendSigned("DELETE", "/tiles/"+name, "", "If-Match: *"))
			}
			minutes.Add(1)
			require.NoError(t, write(f, name, "first", condition[0], condition[1]))
			date := f.requireStatus(200, f.sendSigned("GET", "/tiles/"+name, "", "If-Modified-Since: "+previousDate)).Header.Get("Last-Modified")
			require.Equal(t, now().UTC().Format(http.TimeFormat), date, "%s step=%d", name, step)
			require.Equal(t, 304, f.sendSigned("GET", "/tiles/"+name, "", "If-Modified-Since: "+date).StatusCode, "%s step=%d", name, step)
			require.NoError(t, write(f, name, "same second", anyETag, nil))
			previousDate = f.requireStatus(200, f.sendSigned("GET", "/tiles/"+name, "", "If-Modified-Since: "+date)).Header.Get("Last-Modified")
		}
	}
}

func TestUploadOutlivesItsFailedCondition(t *testing.T) {
	runOnEachStore(t, func(f *fixture) {
		u := f.createUpload("a", "", "")
		part := u.putPart(1, []byte("new"))
		requireCode(f, "NoSuchKey", u.completeIf(part, anyETag, nil))
		etag := f.putObject("a", []byte("old")).ETag
		requireCode(f, "PreconditionFailed", u.completeIf(part, nil, anyETag))
		// The repetition is a retry of a request whose response was lost.
		for range 2 {
			require.NoError(f, u.completeIf(part, etag, nil))
		}
		f.requireContent("a", []byte("new"))

		u = f.createUpload("a", "", "")
		part = u.putPart(1, []byte("aborted"))
		requireCode(f, "PreconditionFailed", u.completeIf(part, etag, nil))
		f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a?uploadId="+*u.id, ""))
		requireCode(f, "NoSuchUpload", u.completeIf(part, anyETag, nil))
		f.requireContent("a", []byte("new"))
	})
}

func TestConditionalSelfCopy(t *testing.T) {
	runOnEachStore(t, func(f *fixture) {
		etag := *f.putObject("a", []byte("tile")).ETag
		for _, change := range []string{"x-amz-metadata-directive: REPLACE", "x-amz-checksum-algorithm: SHA1"} {
			sendCopy := func(condition, value string) response {
				return f.sendSigned("PUT", "/tiles/a", "", "x-amz-copy-source: tiles/a", "x-amz-meta-a: "+value, change, condition)
			}
			f.requireStatus(200, sendCopy("If-Match: "+etag, "new"))
			f.requireError(412, "PreconditionFailed", sendCopy(`If-Match: "other"`, "refused"))
			f.requireError(412, "PreconditionFailed", sendCopy("If-None-Match: *", "refused"))
			require.Equal(f, "new", f.requireContent("a", []byte("tile")).Metadata["a"])
		}
	})
}

func TestConditionalDeletes(t *testing.T) {
	runOnEachStore(t, func(f *fixture) {
		deleteIf := func(etag *string) error {
			_, err := f.client.DeleteObject(f.Context(), &awss3.DeleteObjectInput{Bucket: bucket, Key: aws.String("a"), IfMatch: etag})
			return err
		}
		stale := f.putObject("a", []byte("old")).ETag
		etag := f.putObject("a", []byte("new")).ETag
		for _, matching := range []*string{etag, anyETag} {
			f.putObject("a", []byte("new"))
			requireCode(f, "PreconditionFailed", deleteIf(stale))
			f.requireContent("a", []byte("new"))
			require.NoError(f, deleteIf(matching))
			requireCode(f, "NoSuchKey", deleteIf(matching))
		}

		document := &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("missing"), ETag: etag}}}
		for key, condition := range map[string]*string{"matching": etag, "any": anyETag, "unconditional": nil, "stale": stale, "empty": aws.String("")} {
			f.putObject(key, []byte("new"))
			document.Objects = append(document.Objects, types.ObjectIdentifier{Key: &key, ETag: condition})
		}
		output, err := f.client.DeleteObjects(f.Context(), &awss3.DeleteObjectsInput{Bucket: bucket, Delete: document})
		require.NoError(f, err)
		codes := map[string]string{}
		for _, failure := range output.Errors {
			codes[*failure.Key] = *failure.Code
		}
		require.Equal(f, map[string]string{"missing": "NoSuchKey", "stale": "PreconditionFailed", "empty": "InvalidArgument"}, codes)
		require.Len(f, output.Deleted, 3)
		for _, deleted := range output.Deleted {
			f.requireStatus(404, f.sendSigned("GET", "/tiles/"+*deleted.Key, ""))
		}
		f.requireContent("stale", []byte("new"))
		f.requireContent("empty", []byte("new"))
	})
}

func TestNoWriteIgnoresACondition(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("tile"))
	supported := map[string]string{"If-Match": " PutObject CopyObject CompleteMultipartUpload DeleteObject ", "If-None-Match": " PutObject CopyObject CompleteMultipartUpload "}
	for _, call := range s3.ListSampleCalls() {
		for _, name := range []string{"If-Match", "If-None-Match", "If-Unmodified-Since"} {
			if call.Method != "GET" && call.Method != "HEAD" && !strings.Contains(supported[name], " "+call.Name+" ") {
				actual := f.requireStatus(501, f.sendSigned(call.Method, call.Target, "", append(call.Headers, name+": *")...))
				require.Contains(t, actual.body, call.Name+" does not support the header "+strings.ToLower(name))
			}
		}
	}
	for _, headers := range [][]string{{"If-Match: *", "If-None-Match: *"}, {`If-None-Match: "a"`}, {"If-None-Match: "}, {"If-None-Match: *", `If-None-Match: "a"`}} {
		f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles/a", "x", headers...))
	}
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a", "x", "If-Match: "))
	f.requireError(400, "InvalidArgument", f.sendSigned("DELETE", "/tiles/a", "", "If-Match: ,"))
	f.requireError(400, "MalformedXML", f.sendSigned("POST", "/tiles?delete", "<Delete><Object><Key>a</Key><ETag>x</ETag><ETag>*</ETag></Object></Delete>"))
	f.requireContent("a", []byte("tile"))
}

func TestConditionShowsNothingToACallerWithoutAccess(t *testing.T) {
	f := newFixture(t)
	etag := *f.putObject("a", []byte("tile")).ETag
	for _, accessKey := range []catalog.AccessKey{{Buckets: []string{"tiles/other/"}}, {Buckets: []string{"other"}}, {ReadOnly: true}} {
		accessKey.ID, accessKey.Secret = adminKey.ID, adminKey.Secret
		f.catalog.PutAccessKey(accessKey)
		for _, key := range []string{"a", "missing"} {
			for _, condition := range []string{etag, `"other"`, "*"} {
				f.requireError(403, "AccessDenied", f.sendSigned("PUT", "/tiles/"+key, "x", "If-Match: "+condition))
				f.requireError(403, "AccessDenied", f.sendSigned("DELETE", "/tiles/"+key, "", "If-Match: "+condition))
				document := "<Delete><Object><Key>" + key + "</Key><ETag>" + condition + "</ETag></Object></Delete>"
				require.Contains(t, f.sendSigned("POST", "/tiles?delete", document).body, "<Code>AccessDenied</Code>")
			}
			f.requireError(403, "AccessDenied", f.sendSigned("PUT", "/tiles/"+key, "x", "If-None-Match: *"))
			f.requireError(403, "AccessDenied", f.sendRequest(f.newRequest("PUT", "/tiles/"+key, "x", "If-None-Match: *")))
		}
	}
	f.setScopes("tiles/own/")
	f.requireError(404, "NoSuchKey", f.sendSigned("PUT", "/tiles/own/a", "x", "If-Match: *"))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/own/a", "x", "If-None-Match: *"))
}

func TestUndecidedWriteNamesItsCause(t *testing.T) {
	f := newFixture(t)
	f.injectError("Put", fmt.Errorf("%w: %w", object.ErrUnavailable, object.ErrUndecided))
	require.Contains(t, f.requireStatus(503, f.sendSigned("PUT", "/tiles/a", "x", "If-None-Match: *")).body, "outcome of the conditional write is unknown")
}
