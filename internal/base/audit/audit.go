// Package audit provides the logger of the audit trail.
package audit

import (
	"context"
	"log/slog"
)

// NewLogger returns a logger that writes to the handler of logger at every level, so that --log-level cannot silence the trail.
// It returns a logger that discards everything unless isEnabled.
func NewLogger(logger *slog.Logger, isEnabled bool) *slog.Logger {
	if !isEnabled {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(unfilteredHandler{logger.Handler()})
}

type unfilteredHandler struct{ slog.Handler }

func (unfilteredHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h unfilteredHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return unfilteredHandler{h.Handler.WithAttrs(attributes)}
}

func (h unfilteredHandler) WithGroup(name string) slog.Handler {
	return unfilteredHandler{h.Handler.WithGroup(name)}
}
