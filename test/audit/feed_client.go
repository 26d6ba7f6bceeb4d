package audit

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// oldestCursor is the start of a feed.
const oldestCursor = "oldest"

// Consumer reads a change feed that was enabled while its bucket was empty. It sends one request at a time.
type Consumer struct {
	name, cursor    string
	hasStoredCursor bool
}

// NewConsumer returns a Consumer at the oldest event.
func NewConsumer(name string) *Consumer { return &Consumer{name: name, cursor: oldestCursor} }

// ReadPage waits up to waitSeconds for an event.
func (f *Consumer) ReadPage(c *Client, waitSeconds int) *Request {
	r := &Request{Kind: KindFeed, Value: f.name, Cursor: f.cursor}
	return c.record(r, func(ctx context.Context) error {
		body, err := c.sendBucketRequest(ctx, http.MethodGet, url.Values{"x-ecstore-changes": {""}, "cursor": {f.cursor}, "wait": {strconv.Itoa(waitSeconds)}}, nil, nil)
		if err != nil {
			return err
		}
		var page struct {
			Events    []Event
			Cursor    string
			Watermark time.Time
		}
		if err := json.Unmarshal(body, &page); err != nil {
			return err
		}
		for index, event := range page.Events {
			if event.ETag != "" {
				page.Events[index].ETag = `"` + event.ETag + `"`
			}
		}
		r.Events, r.NextCursor, r.Watermark, f.cursor = page.Events, page.Cursor, page.Watermark, page.Cursor
		return nil
	})
}

type cursorDocument struct {
	Cursor string `json:"cursor"`
}

// StoreCursor does nothing before the first page.
func (f *Consumer) StoreCursor(c *Client) {
	if f.cursor == oldestCursor {
		return
	}
	r := c.record(&Request{Kind: KindCursor, Value: f.name, Cursor: f.cursor}, func(ctx context.Context) error {
		body, err := json.Marshal(cursorDocument{f.cursor})
		if err == nil {
			_, err = c.sendBucketRequest(ctx, http.MethodPut, url.Values{"x-ecstore-cursor": {f.name}}, nil, body)
		}
		return err
	})
	f.hasStoredCursor = f.hasStoredCursor || r.isSuccess()
}

// Resume returns to the stored cursor, as after a crash. The pages since that cursor then no longer count as delivered.
func (f *Consumer) Resume(c *Client) {
	if !f.hasStoredCursor {
		return
	}
	c.record(&Request{Kind: KindCursor, Value: f.name}, func(ctx context.Context) error {
		body, err := c.sendBucketRequest(ctx, http.MethodGet, url.Values{"x-ecstore-cursor": {f.name}}, nil, nil)
		if err != nil {
			return err
		}
		var stored cursorDocument
		if err := json.Unmarshal(body, &stored); err != nil {
			return err
		}
		f.cursor = stored.Cursor
		return nil
	})
}
