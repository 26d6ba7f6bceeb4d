package s3_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/proxy/s3/multipart"
)

// auditTrail receives the lines of a logger whose level hides every other line.
type auditTrail struct {
	*testing.T
	lines lineWriter
}

func newAuditTrail(t *testing.T) auditTrail { return auditTrail{t, make(lineWriter, 2000)} }

func (a auditTrail) configureServer(config *s3.Config) {
	config.AuditLog, config.Logger = true, slog.New(slog.NewJSONHandler(a.lines, &slog.HandlerOptions{Level: slog.LevelError + 1}))
}

// requireLine checks the next line. An expected value of nil requires that the attribute is absent.
func (a auditTrail) requireLine(expected map[string]any) (line map[string]any) {
	a.Helper()
	decoder := json.NewDecoder(strings.NewReader(<-a.lines))
	decoder.UseNumber()
	require.NoError(a, decoder.Decode(&line))
	for name, value := range expected {
		require.Equal(a, fmt.Sprint(value), fmt.Sprint(line[name]), "%s in %v", name, line)
	}
	return line
}

func TestAuditLogHasExpiredUploads(t *testing.T) {
	f, trail := newFixture(t), newAuditTrail(t)
	u := f.createUpload("a\nb", "", "")
	for _, maxAge := range []time.Duration{time.Hour, time.Nanosecond} {
		expiry := &multipart.Expiry{Catalog: f.catalog, Default: maxAge, AuditLogger: slog.New(slog.NewJSONHandler(trail.lines, nil))}
		_, err := multipart.CollectUploads(t.Context(), f.store, expiry)
		require.NoError(t, err)
	}
	require.Len(t, trail.lines, 1)
	trail.requireLine(map[string]any{"msg": "upload expired", "bucket": "tiles", "key": "a\nb", "upload_id": *u.id})
}

func TestAuditLogHasChangesAndDenials(t *testing.T) {
	trail := newAuditTrail(t)
	f := newFixture(t, trail.configureServer)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a%0Ab", "12345"))
	trail.requireLine(map[string]any{"operation": "PutObject", "key": "a\nb", "access_key_id": "admin", "received_bytes": 5, "stored_bytes": 5, "code": nil})
	f.requireStatus(200, f.sendSigned("GET", "/tiles/a%0Ab", ""))
	copied := f.requireStatus(200, f.sendSigned("PUT", "/tiles/c", "", "x-amz-copy-source: tiles/a%0Ab"))
	trail.requireLine(map[string]any{"operation": "CopyObject", "copy_source": "tiles/a%0Ab", "received_bytes": 0, "stored_bytes": 5, "sent_bytes": len(copied.body)})
	f.requireStatus(403, f.sendRequest(f.newRequest("GET", "/tiles/c", "")))
	trail.requireLine(map[string]any{"operation": "GetObject", "status": 403, "code": "AccessDenied", "access_key_id": ""})
}

func TestAccessLogCountsTheBytesOfReads(t *testing.T) {
	trail := newAuditTrail(t)
	f := newFixture(t, trail.configureServer, func(config *s3.Config) { config.AccessLog = true })
	for _, size := range []int{100, 3 << 20} {
		f.putObject("a", generateBytes(1, size))
		trail.requireLine(map[string]any{"received_bytes": size})
		f.requireStatus(206, f.sendSigned("GET", "/tiles/a", "", "Range: bytes=10-"))
		trail.requireLine(map[string]any{"sent_bytes": size - 10})
	}
}

func TestAuditLogHasEveryKeyOfDeleteObjects(t *testing.T) {
	trail := newAuditTrail(t)
	f := newFixture(t, trail.configureServer)
	injector := func(_, key string) error {
		if key == "tiles/7" {
			return object.ErrUnavailable
		}
		return nil
	}
	f.injector.Store(&injector)
	var document strings.Builder
	expectedCodes := map[any]any{}
	for index := range 1000 {
		fmt.Fprintf(&document, "<Object><Key>%d</Key></Object>", index)
		expectedCodes[fmt.Sprint(index)] = nil
	}
	expectedCodes["7"] = "ServiceUnavailable"
	result := f.requireStatus(200, f.sendSigned("POST", "/tiles?delete", "<Delete><Quiet>true</Quiet>"+document.String()+"</Delete>"))
	codes := map[any]any{}
	for range expectedCodes {
		line := trail.requireLine(map[string]any{"msg": "s3 delete", "request_id": result.Header.Get("x-amz-request-id"), "access_key_id": "admin"})
		codes[line["key"]] = line["code"]
	}
	require.Equal(t, expectedCodes, codes)
	trail.requireLine(map[string]any{"msg": "s3 request", "operation": "DeleteObjects"})
}

func TestClientAddressComesOnlyFromTrustedBalancers(t *testing.T) {
	for _, test := range []struct {
		network, expected string
		headers           []string
	}{
		{"192.0.2.0/24", "127.0.0.1", []string{"203.0.113.7"}},
		{"127.0.0.0/8", "127.0.0.1", nil},
		{"127.0.0.0/8", "203.0.113.7", []string{"198.51.100.1, 203.0.113.7"}},
		{"127.0.0.0/8", "203.0.113.7", []string{"198.51.100.1", "203.0.113.7, 127.0.0.9"}},
		{"127.0.0.0/8", "2001:db8::1", []string{"[2001:db8::1]:443"}},
		{"127.0.0.0/8", "127.0.0.1", []string{"198.51.100.1, unknown"}},
	} {
		trail := newAuditTrail(t)
		f := newFixture(t, trail.configureServer, func(config *s3.Config) { config.TrustedBalancers = []netip.Prefix{netip.MustParsePrefix(test.network)} })
		request := f.newRequest("DELETE", "/tiles/a", "")
		request.Header["X-Forwarded-For"] = test.headers
		f.sendRequest(request)
		trail.requireLine(map[string]any{"client_address": test.expected})
	}
}
