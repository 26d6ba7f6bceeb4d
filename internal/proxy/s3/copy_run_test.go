package s3_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

const copyRunHeader, taggingLengthHeader = "X-Ecstore-Copy-Run", "X-Ecstore-Tagging-Length"

func (f *fixture) startCopyRun(prefix string) (token string) {
	return f.requireStatus(200, f.sendSigned("POST", "/tiles?x-ecstore-copy-run&prefix="+prefix, "")).Header.Get(copyRunHeader)
}

func TestEveryWriteOfASupersededCopyRunIsRefused(t *testing.T) {
	f := newFixture(t)
	f.putObject("a", []byte("live"))
	superseded, newest := f.startCopyRun(""), f.startCopyRun("a")
	f.requireError(409, "CopyRunSuperseded", f.sendSigned("PUT", "/tiles/a", "old", copyRunHeader+": "+superseded))
	f.requireError(409, "CopyRunSuperseded", f.sendSigned("DELETE", "/tiles/a", "", copyRunHeader+": "+superseded))
	f.requireError(409, "CopyRunSuperseded", f.sendSigned("PUT", "/tiles/a?tagging", "<Tagging><TagSet/></Tagging>", copyRunHeader+": "+superseded))
	f.requireError(409, "CopyRunSuperseded",
		f.sendSigned("PUT", "/tiles/a", "", "X-Amz-Copy-Source: tiles/a", "X-Amz-Metadata-Directive: REPLACE", copyRunHeader+": "+superseded))
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a", "old", copyRunHeader+": short"))
	f.requireContent("a", []byte("live"))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/b", "other", copyRunHeader+": "+superseded))
	require.Equal(t, newest, f.requireStatus(200, f.sendSigned("GET", "/tiles?x-ecstore-copy-run", "")).Header.Get(copyRunHeader))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "new", copyRunHeader+": "+newest))
	f.requireError(403, "AccessDenied", f.sendRequest(f.newRequest("POST", "/tiles?x-ecstore-copy-run", "")))
}

func TestTagsPrecedeTheBytesInTheBody(t *testing.T) {
	const tags = "render=7&style=true%20color"
	f := newFixture(t)
	length := strconv.Itoa(len(tags))
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", tags+"tile", taggingLengthHeader+": "+length))
	stored := f.requireStatus(200, f.sendSigned("GET", "/tiles/a", ""))
	require.Equal(t, "tile", stored.body)
	require.Equal(t, tags, stored.Header.Get("X-Ecstore-Tagging"))

	for _, invalidLength := range []string{"", "-1", "x", "1000"} {
		f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a", tags, taggingLengthHeader+": "+invalidLength))
	}
	f.requireError(400, "InvalidArgument", f.sendSigned("PUT", "/tiles/a", tags, taggingLengthHeader+": "+length, "X-Amz-Tagging: "+tags))
	f.requireError(400, "InvalidArgument", f.sendSigned("POST", "/tiles/a?uploads", tags+"tile", taggingLengthHeader+": "+length))
	f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles/a?tagging", tags, taggingLengthHeader+": "+length))
	unsigned := signRequest(t, f.newRequest("PUT", "/tiles/a", tags), time.Now())
	unsigned.Header.Set(taggingLengthHeader, length)
	f.requireError(403, "AccessDenied", f.sendRequest(unsigned))
	f.requireContent("a", []byte("tile"))
}

// version3Store is the store of a cluster whose upgrade has not finished.
type version3Store struct{ object.Store }

func (version3Store) GetClusterVersion() format.Version { return format.Version3 }

func TestCopyExtensionsRequireVersion4(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) { config.Store = version3Store{config.Store} })
	f.requireError(501, "NotImplemented", f.sendSigned("POST", "/tiles?x-ecstore-copy-run", ""))
	f.requireError(501, "NotImplemented", f.sendSigned("PUT", "/tiles/a", "a=btile", taggingLengthHeader+": 3"))
}
