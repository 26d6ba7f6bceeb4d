package replicate

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
)

// A cursor write that overlaps another is dated a second early. Below cluster version 5, the failback must still read the feed up to the real time of that write.
func TestFailbackReadsTheFeedUpToAnOverlappedCursorWrite(t *testing.T) {
	const pageInterval = 300 * time.Millisecond
	writeTime := time.Unix(1_800_000_000, 0)
	storedTime := writeTime.Add(-time.Second)
	var pageCount atomic.Int64
	getWatermark := func() time.Time { return storedTime.Add(time.Duration(pageCount.Load()) * pageInterval) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var document any = feedapi.StoredCursor{Cursor: "0", Watermark: storedTime, StoredTime: storedTime}
		if request.URL.Query().Get("cursor") == feedapi.CursorCurrent {
			writer.WriteHeader(http.StatusNotImplemented)
			fmt.Fprint(writer, "<Error><Code>NotImplemented</Code></Error>")
			return
		} else if request.URL.Query().Has(feedapi.ChangesSubresource) {
			cursor := strconv.FormatInt(pageCount.Add(1), 10)
			document = feedapi.Page{Cursor: cursor, Watermark: getWatermark()}
		}
		writer.Header().Set("Content-Type", "application/json")
		assert.NoError(t, json.NewEncoder(writer).Encode(document))
	}))
	defer server.Close()
	logger := slog.New(slog.DiscardHandler)
	site, err := OpenSite(server.URL+"/tiles", "us-east-1", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}, logger)
	require.NoError(t, err)

	r := New(Config{Source: site, Destination: site, Concurrency: 1, Logger: logger})
	_, err = r.discardUnreplicatedChanges(t.Context(), &checkpoint{position: position{value: "0"}}, &checkpoint{position: position{value: "0"}})
	require.NoError(t, err)
	require.WithinRange(t, getWatermark(), writeTime, writeTime.Add(pageInterval))
}
