package notification

import (
	"net/url"
	"strings"

	"ecstore/internal/s3api/feedapi"
)

// Records is the message format of S3's event notifications.
type Records struct {
	Records []Record
}

// Record is one event. It has no requester, because the feed reports states and not requests.
type Record struct {
	EventVersion string `json:"eventVersion"`
	EventSource  string `json:"eventSource"`
	Region       string `json:"awsRegion"`
	EventTime    string `json:"eventTime"`
	EventName    string `json:"eventName"`
	S3           struct {
		SchemaVersion   string `json:"s3SchemaVersion"`
		ConfigurationID string `json:"configurationId"`
		Bucket          struct {
			Name string `json:"name"`
			ARN  string `json:"arn"`
		} `json:"bucket"`
		Object struct {
			Key       string `json:"key"`
			Size      *int64 `json:"size,omitempty"`
			ETag      string `json:"eTag,omitempty"`
			VersionID string `json:"versionId,omitempty"`
			Sequencer string `json:"sequencer"`
		} `json:"object"`
	} `json:"s3"`
}

// NewRecord returns event as AWS sends it, with the key encoded like a form value except for its slashes.
func NewRecord(region, bucketName string, event *feedapi.Event) Record {
	record := Record{
		EventVersion: "2.1", EventSource: "aws:s3", Region: region,
		EventTime: event.Time.UTC().Format("2006-01-02T15:04:05.000Z"), EventName: string(event.Type),
	}
	record.S3.SchemaVersion, record.S3.ConfigurationID = "1.0", event.Rule
	record.S3.Bucket.Name, record.S3.Bucket.ARN = bucketName, "arn:aws:s3:::"+bucketName
	object := &record.S3.Object
	object.Key = strings.ReplaceAll(url.QueryEscape(event.Key), "%2F", "/")
	object.Size, object.ETag, object.VersionID, object.Sequencer = event.Size, event.ETag, event.VersionID, event.Sequencer
	return record
}

// NewWatchRecord returns event as MinIO streams it to its clients, with a prefix in the name and a plain key.
func NewWatchRecord(region, bucketName string, event *feedapi.Event) Record {
	record := NewRecord(region, bucketName, event)
	record.EventName, record.S3.Object.Key = eventPrefix+record.EventName, event.Key
	// mc decodes a key only if it finds an encoded slash, and would then take a%2Fb for a/b. It ignores a leading slash.
	if strings.Contains(event.Key, "%2F") {
		record.S3.Object.Key = url.QueryEscape(event.Key)
		if !strings.Contains(event.Key, "/") {
			record.S3.Object.Key = "%2F" + record.S3.Object.Key
		}
	}
	return record
}
