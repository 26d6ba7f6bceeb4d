package lifecycle

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

const (
	enabled   = "<Status>Enabled</Status>"
	threeDays = "<Expiration><Days>3</Days></Expiration>"
	abortRule = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	staleTag  = "<Tag><Key>state</Key><Value>stale</Value></Tag>"
)

func formatDocument(rules ...string) string {
	return `<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Rule>` + strings.Join(rules, "</Rule>\n<Rule>") + "</Rule></LifecycleConfiguration>"
}

func formatFilterRule(filter string) string {
	return "<Filter>" + filter + "</Filter>" + enabled + threeDays
}

func formatActionRule(action string) string { return "<Filter/>" + enabled + action }

func formatExpirationRule(fields string) string {
	return formatActionRule("<Expiration>" + fields + "</Expiration>")
}

var validRules = []string{
	formatNoncurrentRule("<NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>100</NewerNoncurrentVersions>"), formatExpirationRule(expiredMarker),
	formatFilterRule(""),
	formatFilterRule("\n <Prefix></Prefix>\n"),
	formatFilterRule("<Prefix> a&amp;b&#13;/</Prefix>"),
	formatFilterRule("<Tag><Key>empty</Key></Tag>"),
	formatFilterRule("<And><Prefix/>" + staleTag + "<Tag><Key>z</Key><Value>1</Value></Tag><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And>"),
	"<ID>old form</ID><Prefix>logs/</Prefix><Status>Disabled</Status>" + threeDays + abortRule,
	formatExpirationRule("<Date>2020-01-01T00:00:00.000Z</Date>"),
	formatExpirationRule("<Date>2020-01-01T01:00:00+01:00</Date>"),
	formatExpirationRule("<Days>2147483647</Days><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker>"),
}

var invalidRules = map[s3err.Code][]string{
	s3err.MalformedXML: {
		formatNoncurrentRule(""), formatNoncurrentRule("<Days>1</Days>"),
		"", enabled + threeDays, "<Prefix/>" + formatFilterRule(""), "<Filter/>" + threeDays, "<Filter/><Status>enabled</Status>" + threeDays,
		formatFilterRule("logs/"), formatFilterRule("<prefix>logs/</prefix>"), formatFilterRule("<Prefix><Value>logs/</Value></Prefix>"),
		formatFilterRule("<Prefix>a</Prefix>" + staleTag), formatFilterRule(staleTag + staleTag), formatFilterRule("<And/>"),
		formatFilterRule("<And><Prefix>a</Prefix><Prefix/></And>"), formatFilterRule("<And><Prefix/><Tags>" + staleTag + "</Tags></And>"),
		formatFilterRule("<ObjectSizeLessThan>1e3</ObjectSizeLessThan>"), formatFilterRule("<Prefix>a</Prefix>") + "<Filter/>",
		formatFilterRule("") + staleTag, formatActionRule("<AbortIncompleteMultipartUpload/>"),
		formatExpirationRule(""), formatExpirationRule("<Days/>"), formatExpirationRule("<Days>2147483648</Days>"),
		formatExpirationRule("<Date>20200101</Date>"), formatExpirationRule("<Days>1</Days><Date>2020-01-01T00:00:00Z</Date>"),
		formatExpirationRule("<Days>1</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker>"),
	},
	s3err.InvalidArgument: {
		formatNoncurrentRule("<NoncurrentDays>0</NoncurrentDays>"), formatNoncurrentRule("<NewerNoncurrentVersions>101</NewerNoncurrentVersions>"),
		formatExpirationRule("<Days>0</Days>"), formatExpirationRule("<Date>2020-01-01T01:00:00Z</Date>"),
		"<ID>" + strings.Repeat("x", maxIDLength+1) + "</ID>" + formatFilterRule(""), formatActionRule(strings.Replace(abortRule, "2", "0", 1)),
		formatFilterRule("<ObjectSizeGreaterThan>-1</ObjectSizeGreaterThan>"),
		"<ID>a</ID>" + formatFilterRule("") + "</Rule><Rule><ID>a</ID>" + formatFilterRule(""),
	},
	s3err.InvalidRequest: {
		strings.Replace(formatFilterRule(staleTag), threeDays, "<Expiration>"+expiredMarker+"</Expiration>", 1),
		formatActionRule(""), formatFilterRule(staleTag) + abortRule, formatFilterRule("<ObjectSizeLessThan>5</ObjectSizeLessThan>") + abortRule,
		formatFilterRule("<And>" + staleTag + staleTag + "</And>"), formatFilterRule("<Prefix>" + strings.Repeat("x", maxPrefixLength+1) + "</Prefix>"),
		formatFilterRule("<And><ObjectSizeGreaterThan>5</ObjectSizeGreaterThan><ObjectSizeLessThan>5</ObjectSizeLessThan></And>"),
	},
	s3err.InvalidTag: {formatFilterRule("<Tag/>")},
	s3err.NotImplemented: {
		formatActionRule(threeDays + "<Transition><Days>1</Days><StorageClass>GLACIER</StorageClass></Transition>"),
		formatActionRule("<NoncurrentVersionTransition/>"),
	},
}

const expiredMarker = "<ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker>"

func formatNoncurrentRule(limits string) string {
	return formatActionRule("<NoncurrentVersionExpiration>" + limits + "</NoncurrentVersionExpiration>")
}

func parseRules(t testing.TB, rules ...string) *Configuration {
	t.Helper()
	configuration, err := Parse(formatDocument(rules...))
	require.NoError(t, err, rules)
	return configuration
}

func requireErrorCode(t *testing.T, expected s3err.Code, document string) {
	t.Helper()
	_, err := Parse(document)
	actual, isS3Error := errors.AsType[*s3err.Error](err)
	require.True(t, isS3Error, "document=%.300q error=%v", document, err)
	require.Equal(t, expected, actual.Code, "document=%.300q error=%v", document, err)
}

func TestInvalidDocumentsAreRefused(t *testing.T) {
	for code, rules := range invalidRules {
		for _, rule := range rules {
			requireErrorCode(t, code, formatDocument(rule))
		}
	}
	rules := make([]string, maxRuleCount+1)
	for index := range rules {
		rules[index] = formatFilterRule("")
	}
	parseRules(t, rules[1:]...)
	for _, document := range []string{"", "<LifecycleConfiguration/>", formatDocument(rules...), strings.ReplaceAll(formatDocument(rules[0]), "Lifecycle", "CORS")} {
		requireErrorCode(t, s3err.MalformedXML, document)
	}
}

func FuzzParse(f *testing.F) {
	parseRules(f, validRules...)
	for _, rule := range append(invalidRules[s3err.MalformedXML], validRules...) {
		f.Add(formatDocument(rule))
	}
	f.Fuzz(func(t *testing.T, document string) {
		configuration, err := Parse(document)
		if err != nil {
			require.ErrorAs(t, err, new(*s3err.Error))
			return
		}
		stored, err := configuration.Encode()
		require.NoError(t, err)
		decoded, err := Parse(stored)
		require.NoError(t, err, stored)
		require.Equal(t, configuration, decoded)
	})
}

func parseTime(t *testing.T, text string) time.Time {
	parsed, err := time.Parse(time.RFC3339, text)
	require.NoError(t, err)
	return parsed
}

func TestFilterSelectsObjects(t *testing.T) {
	configuration := parseRules(t, formatFilterRule("<And><Prefix>a/</Prefix>"+staleTag+"<Tag><Key>k &amp;=</Key><Value></Value></Tag>"+
		"<ObjectSizeGreaterThan>10</ObjectSizeGreaterThan><ObjectSizeLessThan>13</ObjectSizeLessThan></And>"))
	const tags = "state=stale&k+%26%3D="
	for _, test := range []struct {
		key, tags string
		size      int64
		isMatch   bool
	}{
		{"a/1", tags, 11, true}, {"a/", tags + "&other=1", 12, true},
		{"a", tags, 11, false}, {"b/a/", tags, 11, false}, {"a/1", tags, 10, false}, {"a/1", tags, 13, false},
		{"a/1", "", 11, false}, {"a/1", "state=stale", 11, false}, {"a/1", tags + "x", 11, false}, {"a/1", "x" + tags, 11, false},
	} {
		register, err := metadata.ParseTaggingHeader(test.tags)
		require.NoError(t, err)
		decoded, err := metadata.DecodeTags(register)
		require.NoError(t, err)
		_, rule := configuration.FindExpiration(&Object{Key: test.key, Size: test.size, TagQuery: decoded.Query})
		require.Equal(t, test.isMatch, rule != nil, "%+v", test)
	}
}

func TestEarliestEnabledRuleSetsTheTime(t *testing.T) {
	const date = "<Expiration><Date>2014-01-17T00:00:00Z</Date></Expiration>"
	configuration := parseRules(t,
		"<ID>days</ID><Prefix>a/</Prefix>"+enabled+threeDays, "<ID>date</ID><Prefix>a/b</Prefix>"+enabled+date+abortRule,
		"<Prefix>c</Prefix>"+enabled+date, "<Prefix>d</Prefix>"+enabled+abortRule, "<Prefix/><Status>Disabled</Status>"+date+abortRule)
	written := parseTime(t, "2014-01-15T10:30:00Z")
	for key, expected := range map[string][2]string{"a/a": {"days", "2014-01-19T00:00:00Z"}, "a/b": {"date", "2014-01-17T00:00:00Z"}} {
		object := &Object{Key: key, Written: written}
		expiry, rule := configuration.FindExpiration(object)
		require.Equal(t, expected, [2]string{rule.ID, expiry.Format(time.RFC3339)})
		require.True(t, configuration.IsExpired(object, expiry))
		require.False(t, configuration.IsExpired(object, expiry.Add(-time.Nanosecond)))
	}
	require.False(t, configuration.IsExpired(&Object{Key: "d"}, time.Now()))

	abortTime, isFound := configuration.FindAbortTime("d1", written)
	require.True(t, isFound)
	require.Equal(t, parseTime(t, "2014-01-18T00:00:00Z"), abortTime)
	_, isFound = configuration.FindAbortTime("a/a", written)
	require.False(t, isFound)

	require.Equal(t, []string{"a/"}, configuration.ListExpiringPrefixes(written))
	require.Equal(t, []string{"a/", "c"}, configuration.ListExpiringPrefixes(abortTime))
}
