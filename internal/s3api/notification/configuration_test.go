package notification

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
)

const (
	queue   = "<Queue>arn:ecstore:sqs:::cdn</Queue>"
	created = "<Event>s3:ObjectCreated:*</Event>"
)

func formatDocument(rules ...string) string {
	return `<NotificationConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><QueueConfiguration>` +
		strings.Join(rules, "</QueueConfiguration><QueueConfiguration>") + "</QueueConfiguration></NotificationConfiguration>"
}

func formatFilter(namesAndValues ...string) string {
	rules := ""
	for index := 0; index < len(namesAndValues); index += 2 {
		rules += "<FilterRule><Name>" + namesAndValues[index] + "</Name><Value>" + namesAndValues[index+1] + "</Value></FilterRule>"
	}
	return "<Filter><S3Key>" + rules + "</S3Key></Filter>"
}

func TestRulesSelectEventsAfterARoundTrip(t *testing.T) {
	parsed, err := Parse(formatDocument(
		"<Id>tiles</Id>"+queue+created+"<Event>s3:ObjectRemoved:Delete</Event>"+formatFilter("Prefix", "a &amp; b/", "suffix", ".png"),
		"<Id>tags</Id>"+queue+"<Event>s3:ObjectTagging:*</Event>",
		"<Queue>arn:ecstore:sqs:us-east-1:1:backup</Queue>"+created))
	require.NoError(t, err)
	document, err := parsed.Encode()
	require.NoError(t, err)
	c, err := Parse(document)
	require.NoError(t, err)
	require.NotEmpty(t, parsed.Rules[2].ID.Value)
	for _, test := range []struct {
		target, key  string
		eventType    feedapi.EventType
		expectedRule string
	}{
		{"cdn", "a & b/0.png", feedapi.TypeCreated, "tiles"}, {"cdn", "a & b/0.png", feedapi.TypeDeleted, "tiles"},
		{"cdn", "a & b/0.json", feedapi.TypeCreated, ""}, {"cdn", "c/0.png", feedapi.TypeCreated, ""},
		{"cdn", "c", feedapi.TypeTagged, "tags"}, {"cdn", "c", feedapi.TypeUntagged, "tags"},
		{"backup", "c", feedapi.TypeCreated, parsed.Rules[2].ID.Value}, {"backup", "c", feedapi.TypeDeleted, ""}, {"other", "c", feedapi.TypeCreated, ""},
	} {
		actualRule := ""
		if rule := c.FindRule(test.target, &feedapi.Event{Key: test.key, Type: test.eventType}); rule != nil {
			actualRule = rule.ID.Value
		}
		require.Equal(t, test.expectedRule, actualRule, test)
	}
}

func TestFilterSelectsByItsPlainAndItsDecodedValue(t *testing.T) {
	c, err := Parse(formatDocument(queue+created+formatFilter("prefix", "road+map/zoom%3D14/"), queue+created+formatFilter("suffix", "100%")))
	require.NoError(t, err)
	for key, isSelected := range map[string]bool{"road map/zoom=14/0": true, "road+map/zoom%3D14/0": true, "road map/zoom=15/0": false, "100%": true} {
		require.Equal(t, isSelected, c.FindRule("cdn", &feedapi.Event{Key: key, Type: feedapi.TypeCreated}) != nil, key)
	}
}

func TestUnsupportedDocumentsAreRefusedWithTheirCause(t *testing.T) {
	for document, expected := range map[string]string{
		"<LifecycleConfiguration/>": "MalformedXML",
		"<NotificationConfiguration><TopicConfiguration/></NotificationConfiguration>":                      `"TopicConfiguration" is not supported`,
		formatDocument("<Queue>arn:aws:sqs:us-east-1:1:cdn</Queue>" + created):                              "is not arn:ecstore:sqs:::NAME",
		formatDocument("<Queue>arn:ecstore:sqs:::a/b</Queue>" + created):                                    "is not arn:ecstore:sqs:::NAME",
		formatDocument(queue + created + strings.ReplaceAll(formatFilter("prefix", "a"), "Value", "value")): `"value" is not expected`,
		formatDocument(queue):                                    "has no Event",
		formatDocument(queue + queue + created):                  "Queue is repeated",
		formatDocument("<Id>a</Id><Id>b</Id>" + queue + created): "Id is repeated",
		formatDocument(queue + created + formatFilter("prefix", "a") + formatFilter("suffix", "b")): "Filter is repeated",
		formatDocument(queue + created + formatFilter("prefix", "a</Value><Value>b")):               "Value is repeated",
		formatDocument(queue + created + formatFilter("prefix</Name><Name>suffix", "a")):            "Name is repeated",
		formatDocument(queue + "<Event>s3:ObjectCreated:Copy</Event>"):                              `"s3:ObjectCreated:Copy" is not supported`,
		formatDocument(queue + created + formatFilter("prefix", "a", "Prefix", "b")):                "is repeated",
		formatDocument(queue + created + formatFilter("infix", "a")):                                "neither prefix nor suffix",
		formatDocument(queue + created + "<Filter><Prefix>a</Prefix></Filter>"):                     `"Prefix" is not expected`,
		formatDocument(queue + created + "<Prefix>a</Prefix>"):                                      `"Prefix" is not expected`,
		formatDocument("<Id>a</Id>"+queue+created, "<Id>a</Id>"+queue+created):                      `ID "a" is repeated`,
	} {
		_, err := Parse(document)
		require.ErrorContains(t, err, expected, document)
	}
}

func TestRecordEncodesItsKeyAsS3Does(t *testing.T) {
	event := &feedapi.Event{Key: "a b/c+d%2F ü.png", Type: feedapi.TypeDeleted}
	require.Equal(t, "a+b/c%2Bd%252F+%C3%BC.png", NewRecord("us-east-1", "tiles", event).S3.Object.Key)
}
