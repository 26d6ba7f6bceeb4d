package s3

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/proxy/changefeed"
	"ecstore/internal/proxy/transfer"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/notification"
	"ecstore/internal/s3api/s3err"
)

const (
	// watchParameter selects MinIO's ListenBucketNotification, which `mc watch` and `mc mirror --watch` use.
	watchParameter      = "events"
	defaultPingInterval = 10 * time.Second
	maxPingInterval     = time.Hour
	// recheckInterval is the interval at which a waiting request checks its client, its access key and the feed.
	recheckInterval = 500 * time.Millisecond
)

// parseSeconds returns fallback if r lacks the parameter.
func (r *request) parseSeconds(name string, fallback, lowest, highest time.Duration) (time.Duration, error) {
	text := r.query.Get(name)
	if text == "" {
		return fallback, nil
	}
	seconds, err := strconv.ParseInt(text, 10, 32)
	if duration := time.Duration(seconds) * time.Second; err == nil && lowest <= duration && duration <= highest {
		return duration, nil
	}
	return 0, s3err.InvalidArgument.Errorf("%s is %.64q, and must be a number of seconds from %.0f to %.0f", name, text, lowest.Seconds(), highest.Seconds())
}

// eventPage is the encoded events of one call of changefeed.Service.ReadEvents. Its caller must close document.
type eventPage struct {
	document   *transfer.Document
	eventCount int
	hasMore    bool
}

// readEventPage advances cursor, and stores the JSON encodings of the values other than nil that convert returns, with separator
// between them. convert gets only the keys with the request's prefix, which is the subject of its authorization. The access is
// checked again first, because a request can wait for much longer than a revocation does.
func (s *Server) readEventPage(r *request, cursor *changefeed.Cursor, separator string, convert func(*feedapi.Event) any) (page eventPage, _ error) {
	page.document = r.getAccount().NewDocument()
	if err := cmp.Or(s.recheckFeed(r), r.reserveMemory(changefeed.MaxReadMemory)); err != nil {
		return page, err
	}
	defer r.memory.Release()
	var encodeError error
	var encoded bytes.Buffer
	output, encoder := bufio.NewWriter(page.document), json.NewEncoder(&encoded)
	hasMore, err := s.config.Feeds.ReadEvents(cursor, r.query.Get("prefix"), func(event *feedapi.Event) {
		value := convert(event)
		if value == nil {
			return
		}
		encoded.Reset()
		if page.eventCount > 0 {
			encoded.WriteString(separator)
		}
		encodeError = cmp.Or(encodeError, encoder.Encode(value))
		output.Write(encoded.Bytes()) // Flush reports a failure.
		page.eventCount++
	})
	page.hasMore = hasMore
	return page, cmp.Or(err, encodeError, output.Flush())
}

// recheckFeed fails once the access key no longer allows r, or the feed is no longer the bucket's. Otherwise it renews r.accessKey and r.bucket.
func (s *Server) recheckFeed(r *request) error {
	accessKey, err := r.reloadAccessKey(context.Background())
	if err != nil {
		return err
	}
	current, err := s.getBucket(r.bucketName)
	if err != nil {
		return err
	}
	if current.Feed.ID != r.bucket.Feed.ID {
		return s3err.NoSuchChangeFeed.Errorf("the change feed of bucket %q was disabled during the request", r.bucketName)
	}
	r.accessKey, r.bucket = accessKey, current
	return s.authorizeRequest(r)
}

// getChanges answers with a feedapi.Page, as soon as that has an event or the wait has ended.
func (s *Server) getChanges(r *request) error {
	wait, err := r.parseSeconds("wait", 0, 0, feedapi.MaxWait)
	if err := cmp.Or(s.requireFeed(r.bucket), err); err != nil {
		return err
	}
	target := r.query.Get("target")
	if target != "" && !s.getRules(r.bucket).notifications.HasTarget(target) {
		return s3err.InvalidArgument.Errorf("no notification rule of bucket %q has the target %.80q; add one with the Queue arn:ecstore:sqs:::NAME", r.bucketName, target)
	}
	cursor, err := s.openPageCursor(r)
	if err != nil {
		return err
	}
	selectEvent := func(event *feedapi.Event) any {
		if target != "" {
			rule := s.getRules(r.bucket).notifications.FindRule(target, event)
			if rule == nil {
				return nil
			}
			event.Rule = rule.ID.Value
		}
		return event
	}
	for waitEnd := time.Now().Add(wait); ; {
		page, err := s.readEventPage(r, cursor, ",", selectEvent)
		isFinal := page.eventCount > 0 || page.hasMore || !time.Now().Before(waitEnd) || r.IsStopping() || r.Exchange.IsCanceled()
		if err == nil && isFinal {
			err = r.sendPage(page, cursor)
		}
		page.document.Close()
		if err != nil || isFinal {
			return err
		}
		s.config.Feeds.WaitForSegments(cursor, min(time.Until(waitEnd), recheckInterval))
	}
}

// openPageCursor refuses feedapi.CursorCurrent below version 5, where an older proxy would send later pages without a position.
func (s *Server) openPageCursor(r *request) (*changefeed.Cursor, error) {
	text := r.query.Get("cursor")
	if text != feedapi.CursorCurrent {
		return s.config.Feeds.OpenCursor(r.bucket.Feed.ID, text)
	}
	if err := s.config.Store.GetClusterVersion().Require(format.Version5, "the cursor "+text); err != nil {
		return nil, s3err.NotImplemented.Errorf("%v", err)
	}
	return s.config.Feeds.OpenCurrentCursor(r.bucket.Feed.ID, feedStartTimeout)
}

func (r *request) sendPage(page eventPage, cursor *changefeed.Cursor) error {
	frame, err := json.Marshal(feedapi.Page{Events: []feedapi.Event{}, Cursor: cursor.String(), Position: cursor.GetPosition(), Watermark: cursor.GetWatermark(), HasMore: page.hasMore})
	if err != nil {
		return err
	}
	frame = append(frame, '\n')
	eventsOffset := bytes.IndexByte(frame, '[') + 1
	r.AddHeaderLines(jsonContentType + noStoreHeader)
	body := r.Stream(http.StatusOK, int64(len(frame))+page.document.GetLength())
	_, err = body.Write(frame[:eventsOffset])
	if err == nil && page.eventCount > 0 {
		err = page.document.CopyTo(body)
	}
	if err == nil {
		_, err = body.Write(frame[eventsOffset:])
	}
	return err
}

// noStoreHeader keeps a cache from repeating the answer to a presigned request.
const noStoreHeader = "Cache-Control: no-store\r\n"

// watchBucket streams the events from now on as MinIO does: each line is a notification.Records, and an empty one is a ping.
// A failure ends the stream without a message, after which the client connects again and gets it as a status.
func (s *Server) watchBucket(r *request) error {
	pingInterval, err := r.parseSeconds("ping", defaultPingInterval, time.Second, maxPingInterval)
	filter, filterError := r.parseWatchFilter()
	if err := cmp.Or(s.requireFeed(r.bucket), err, filterError); err != nil {
		return err
	}
	cursor, err := s.config.Feeds.OpenCursor(r.bucket.Feed.ID, feedapi.CursorNow)
	if err != nil {
		return err
	}
	selectEvent := func(event *feedapi.Event) any {
		if !filter.Matches(event) {
			return nil
		}
		return notification.Records{Records: []notification.Record{notification.NewWatchRecord(s.config.Region, r.bucketName, event)}}
	}
	ping := []byte("{\"Records\":null}\n")
	r.AddHeaderLines("Content-Type: text/event-stream\r\nX-Accel-Buffering: no\r\n" + noStoreHeader)
	r.SendChunk(http.StatusOK, ping)
	for nextPing := time.Now().Add(pingInterval); r.IsSendingChunks() && !r.IsStopping() && !r.Exchange.IsCanceled(); {
		s.config.Feeds.WaitForSegments(cursor, recheckInterval)
		advanced := *cursor
		page, err := s.readEventPage(r, &advanced, "", selectEvent)
		if err == nil && page.eventCount > 0 {
			err = page.document.CopyTo(chunkWriter{r})
		}
		page.document.Close()
		if err == nil {
			*cursor = advanced
		} else if classifyError(err).Code.Status == http.StatusServiceUnavailable {
			// A new stream would begin after the events that this one has yet to send.
			time.Sleep(recheckInterval)
		} else {
			s.recordError(r, err)
			break
		}
		if time.Now().After(nextPing) {
			r.SendChunk(http.StatusOK, ping)
			nextPing = time.Now().Add(pingInterval)
		}
	}
	if r.IsSendingChunks() {
		r.SendLastChunk(ping)
	}
	return nil
}

// parseWatchFilter ignores the names of events that never occur, because mc asks for reads and for new buckets by default.
func (r *request) parseWatchFilter() (*notification.Filter, error) {
	if !r.SupportsChunks() {
		return nil, s3err.InvalidRequest.Errorf("a stream of events requires HTTP/1.1")
	}
	filter := &notification.Filter{Suffix: r.query.Get("suffix")}
	for _, parameter := range r.query {
		if parameter.Name == watchParameter {
			filter.Types = append(filter.Types, notification.FindTypes(parameter.Value)...)
		}
	}
	if len(filter.Types) == 0 {
		return nil, s3err.InvalidArgument.Errorf("no parameter %s selects s3:ObjectCreated:*, s3:ObjectRemoved:* or s3:ObjectTagging:*", watchParameter)
	}
	slices.Sort(filter.Types)
	filter.Types = slices.Compact(filter.Types)
	return filter, nil
}
