package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"

	"golang.org/x/time/rate"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3/copyrun"
	"ecstore/internal/proxy/s3/httpserver"
	"ecstore/internal/s3api/s3err"
)

var errSlowDown = &s3err.Error{Code: s3err.SlowDown, Message: "the proxy is overloaded; retry with backoff"}

// slowDownDocument is constant, because encoding one took a tenth of an overloaded proxy's CPU.
var slowDownDocument = fmt.Appendf(nil, "%s<Error><Code>%s</Code><Message>%s</Message></Error>", xml.Header, errSlowDown.Code.Name, errSlowDown.Message)

// classifyError is the one conversion of internal errors to S3 codes. The text of an internal
// error goes to the log only.
func classifyError(err error) *s3err.Error {
	if clientError, found := errors.AsType[*s3err.Error](err); found {
		return clientError
	}
	if refusal, found := errors.AsType[*stamp.RefusedError](err); found {
		return &s3err.Error{Code: s3err.StampRefused, Message: refusal.Stored.String()}
	}
	if errors.Is(err, object.ErrNotArchived) && errors.Is(err, object.ErrUnavailable) {
		return &s3err.Error{Code: s3err.ServiceUnavailable, Message: object.ErrNotArchived.Error() + "; retry with backoff, or delete that version by its ID if it is lost"}
	}
	if unsettled, found := errors.AsType[object.UnsettledError](err); found {
		return &s3err.Error{Code: s3err.ServiceUnavailable, Message: unsettled.Error() + "; retry with backoff, or write the key without a condition"}
	}
	switch {
	case errors.Is(err, object.ErrNoSpace):
		return &s3err.Error{Code: s3err.InsufficientStorage, Message: "the storage servers have no free disk space or have reached their key limit; delete objects, by their version IDs in a versioned bucket, or add servers"}
	case errors.Is(err, object.ErrOverloaded):
		return errSlowDown
	case errors.Is(err, object.ErrUndecided):
		return &s3err.Error{Code: s3err.ServiceUnavailable, Message: "the outcome of the conditional write is unknown; read the object before a retry"}
	case errors.Is(err, copyrun.ErrSuperseded):
		return &s3err.Error{Code: s3err.CopyRunSuperseded, Message: "a copy run that covers the key has started after the token of this write; get the newest token, and read the source again"}
	case errors.Is(err, errProbeUnanswered):
		return &s3err.Error{Code: s3err.ServiceUnavailable, Message: "the proxy could not confirm in time that the client is still connected; retry with backoff"}
	case errors.Is(err, object.ErrUnavailable), errors.Is(err, object.ErrSourceChanged):
		message := "too few servers are available; retry with backoff"
		if refusal, found := errors.AsType[protocol.Refusal](err); found {
			message += " (" + refusal.Error() + ")"
		}
		return &s3err.Error{Code: s3err.ServiceUnavailable, Message: message}
	case errors.Is(err, object.ErrNotFound):
		return &s3err.Error{Code: s3err.NoSuchKey, Message: "the key does not exist"}
	case errors.Is(err, object.ErrPreconditionFailed):
		return errPreconditionFailed
	case errors.Is(err, format.ErrUpgradePending):
		return &s3err.Error{Code: s3err.ServiceUnavailable, Message: err.Error()}
	case errors.Is(err, object.ErrAbandoned):
		return &s3err.Error{Code: s3err.RequestTimeout, Message: "the client closed its side of the connection, so the change was not made"}
	case errors.Is(err, httpserver.ErrClientWrite):
		return &s3err.Error{Code: s3err.RequestTimeout, Message: "the client did not read the response"}
	}
	return &s3err.Error{Code: s3err.InternalError, Message: "internal error; the proxy log has the cause under this request ID"}
}

// convertCatalogError returns nil for nil.
func convertCatalogError(err error) error {
	switch {
	case err == nil || errors.Is(err, object.ErrAbandoned):
		return err
	case errors.Is(err, catalog.ErrNoSuchBucket):
		return s3err.NoSuchBucket.Errorf("the bucket does not exist")
	case errors.Is(err, catalog.ErrBucketExists):
		return s3err.BucketAlreadyOwnedByYou.Errorf("the bucket already exists")
	case errors.Is(err, catalog.ErrDeletionCanceled):
		return s3err.BucketNotEmpty.Errorf("a concurrent write canceled the deletion of the bucket")
	case errors.Is(err, catalog.ErrNoSuchAccessKey):
		return s3err.InvalidAccessKeyID.Errorf("the access key ID does not exist")
	}
	return fmt.Errorf("%w: %w", s3err.ServiceUnavailable.Errorf("the control plane or its log on the storage servers is unavailable; retry with backoff"), err)
}

type errorDocument struct {
	Code, Message string
	Resource      string `xml:",omitempty"`
	Region        string `xml:",omitempty"`
	RequestID     string `xml:"RequestId"`
}

// maxErrorTextLength exceeds the longest valid path. Escaping makes a text at most 5 times as long, so an error document
// stays within transfer.MaxUnbudgetedDocument, and a caller without permissions takes nothing from any budget.
const maxErrorTextLength = 1280

func truncateText(text string) string {
	if len(text) > maxErrorTextLength {
		return strings.ToValidUTF8(text[:maxErrorTextLength], "") + "..."
	}
	return text
}

// sendError reports err. After a heartbeat the error is the body of the 200 response. Any other
// response that has started is incomplete, so the HTTP server aborts the connection.
func (s *Server) sendError(r *request, err error) {
	failure := classifyError(err)
	r.stopHeartbeat()
	if s.config.IsIsolated != nil && s.config.IsIsolated() {
		r.DisableKeepAlive()
	}
	if r.HasSentStatusOK() && r.SupportsChunks() {
		r.sendEarlyChunk()
	}
	if r.Status == 0 && r.operation == stsOperation {
		err = errors.Join(err, r.sendSTSError(failure))
	} else if r.Status == 0 && failure == errSlowDown {
		r.AddHeaderLines(xmlContentType)
		r.Send(failure.Code.Status, slowDownDocument)
	} else if r.Status == 0 || r.IsSendingChunks() {
		document := errorDocument{Code: failure.Code.Name, Message: truncateText(failure.Message), Resource: truncateText(r.path), RequestID: string(r.appendID(nil))}
		if failure.Code == s3err.AuthorizationHeaderMalformed || failure.Code == s3err.AuthorizationQueryParametersError {
			// Clients sign again for this region.
			document.Region = s.config.Region
			r.AddHeader("x-amz-bucket-region", s.config.Region)
		}
		if r.Method == http.MethodHead && failure.Code == s3err.RequestTimeTooSkewed {
			r.AddHeader(s3err.CodeHeader, failure.Code.Name)
		}
		err = errors.Join(err, r.sendXML(failure.Code.Status, xml.Name{Local: "Error"}, document))
	}
	s.recordError(r, err)
}

func (s *Server) recordError(r *request, err error) {
	code := classifyError(err).Code
	s.metrics.errors.WithLabelValues(r.operation.name, code.Name).Inc()
	s.errorLog.logFailure(r, code, err)
}

// errorLog limits the rate of error lines, so that an outage at peak load does not also fill the
// disk. The error counter stays exact.
type errorLog struct {
	logger          *slog.Logger
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

func newErrorLog(logger *slog.Logger) *errorLog {
	const linesPerSecond, burstLines = 10, 100
	return &errorLog{logger: logger, limiter: rate.NewLimiter(linesPerSecond, burstLines)}
}

func (l *errorLog) logFailure(r *request, code s3err.Code, err error) {
	level := slog.LevelDebug
	switch code.Status {
	case http.StatusInternalServerError:
		level = slog.LevelError
	case http.StatusServiceUnavailable:
		level = slog.LevelWarn
	}
	if !l.logger.Enabled(context.Background(), level) {
		return
	}
	if level > slog.LevelDebug && !l.limiter.Allow() {
		l.suppressedCount.Add(1)
		return
	}
	l.logger.LogAttrs(context.Background(), level, "s3 request failed", append(r.appendLogAttributes(nil, r.key), slog.Int("status", r.Status),
		slog.String("code", code.Name), slog.Any("error", err), slog.Int64("suppressed_count", l.suppressedCount.Swap(0)))...)
}
