package s3

import (
	"context"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"ecstore/internal/proxy/s3/sts"
)

// needsLogLine reports whether the ended request r, whose handler has returned err, belongs in the log.
func (s *Server) needsLogLine(r *request, err error) bool {
	if s.config.AccessLog || r.Status == http.StatusForbidden {
		return true
	}
	// A flood that is shed before its authentication has no effect, and must stay cheap.
	isShed := r.accessKey == nil && err != nil && classifyError(err) == errSlowDown
	return (r.isWrite() && r.operation != preflightOperation || r.operation == stsOperation) && !isShed
}

// logRequest writes the line of the ended request r, whose handler has returned err.
func (s *Server) logRequest(r *request, err error, duration time.Duration) {
	if !s.needsLogLine(r, err) {
		return
	}
	attributes := append(r.appendLogAttributes(make([]slog.Attr, 0, 20), r.key), slog.Int("status", r.Status))
	if err != nil {
		// After an early 200, only the code shows the failure.
		attributes = append(attributes, slog.String("code", classifyError(err).Code.Name))
	}
	attributes = appendIfSet(attributes, "copy_source", r.Headers.Get("x-amz-copy-source"))
	attributes = appendIfSet(attributes, "upload_id", r.query.Get("uploadId"))
	attributes = appendIfSet(attributes, "version_id", r.query.Get("versionId"))
	if r.storedSize > 0 {
		attributes = append(attributes, slog.Int64("stored_bytes", r.storedSize))
	}
	attributes = append(attributes, slog.Int64("received_bytes", r.payload.readSize), slog.Int64("sent_bytes", r.SentLength), slog.Duration("duration", duration))
	s.auditLogger.LogAttrs(context.Background(), slog.LevelInfo, "s3 request", attributes...)
}

// logDeletion writes the line of one key of DeleteObjects. A failure gets one too, because it may still take effect.
func (s *Server) logDeletion(r *request, target deleteTarget, err error) {
	if !s.auditLogger.Enabled(context.Background(), slog.LevelInfo) {
		return
	}
	attributes := appendIfSet(r.appendLogAttributes(nil, truncateText(target.Key)), "version_id", target.VersionID)
	if err != nil {
		attributes = append(attributes, slog.String("code", classifyError(err).Code.Name))
	}
	s.auditLogger.LogAttrs(context.Background(), slog.LevelInfo, "s3 delete", attributes...)
}

// appendLogAttributes identifies the request and its caller. It omits the query, which can contain a signature or a token.
func (r *request) appendLogAttributes(attributes []slog.Attr, key string) []slog.Attr {
	attributes = append(attributes,
		slog.String("request_id", string(r.appendID(nil))), slog.String("operation", r.operation.name),
		slog.String("bucket", r.bucketName), slog.String("key", key), slog.String("remote_address", r.RemoteAddress),
		slog.String("client_address", r.findClientAddress().String()), slog.String("access_key_id", truncateText(r.signature.AccessKeyID)))
	if r.session != nil {
		attributes = appendIdentity(attributes, r.session.Identity)
	} else if r.stsCall != nil {
		attributes = appendIdentity(attributes, r.stsCall.identity)
	}
	if r.stsCall != nil {
		attributes = appendIfSet(appendIfSet(attributes, "action", r.stsCall.action), "issued_key_id", r.stsCall.issuedKeyID)
	}
	return attributes
}

func appendIdentity(attributes []slog.Attr, identity sts.Identity) []slog.Attr {
	attributes = appendIfSet(attributes, "parent_key_id", identity.ParentKeyID)
	attributes = appendIfSet(attributes, "session_name", identity.SessionName)
	attributes = appendIfSet(attributes, "role", identity.Role)
	return appendIfSet(attributes, "web_subject", identity.WebSubject)
}

func appendIfSet(attributes []slog.Attr, name, value string) []slog.Attr {
	if value == "" {
		return attributes
	}
	return append(attributes, slog.String(name, truncateText(value)))
}

// findClientAddress follows X-Forwarded-For from its end for as long as the sender is a trusted balancer. Each
// balancer appends the address of its peer, so the entries before that of the first other sender may be forged.
func (r *request) findClientAddress() netip.Addr {
	sender := parseAddress(r.RemoteAddress)
	isTrusted := func(network netip.Prefix) bool { return network.Contains(sender) }
	for _, header := range slices.Backward(r.Headers) {
		if header.Name != "x-forwarded-for" {
			continue
		}
		for _, entry := range slices.Backward(strings.Split(header.Value, ",")) {
			forwarded := parseAddress(strings.TrimSpace(entry))
			if !slices.ContainsFunc(r.config.TrustedBalancers, isTrusted) || !forwarded.IsValid() {
				return sender
			}
			sender = forwarded
		}
	}
	return sender
}

// parseAddress accepts an IP address with or without a port. Its result is invalid for any other text.
func parseAddress(text string) netip.Addr {
	address, err := netip.ParseAddr(text)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		address = withPort.Addr()
	}
	return address.Unmap().WithZone("")
}
