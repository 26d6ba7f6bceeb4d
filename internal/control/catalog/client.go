package catalog

import (
	"context"
	"time"

	"ecstore/internal/object"
)

type clientKey struct{}

// WithClient returns a context with which each attempt of a change fails with object.ErrAbandoned once isCanceled
// returns true. Only the goroutine of the change calls isCanceled. The steps after a commit need no client.
func WithClient(ctx context.Context, isCanceled func() bool) context.Context {
	return context.WithValue(ctx, clientKey{}, isCanceled)
}

// CheckClient returns object.ErrAbandoned if ctx has a client that has disconnected.
func CheckClient(ctx context.Context) error {
	if isCanceled, hasClient := ctx.Value(clientKey{}).(func() bool); hasClient && isCanceled() {
		return object.ErrAbandoned
	}
	return nil
}

type probeKey struct{}

type probeState struct {
	probe      Probe
	isRepeated bool
}

// Probe reports whether a client has acknowledged, within timeout, bytes that were sent after the call began.
type Probe func(timeout time.Duration) (isAnswered bool)

// WithProbe adds to WithClient for a client whose disconnection the network can hide. Only the goroutine of the change calls probe.
func WithProbe(ctx context.Context, probe Probe) context.Context {
	return context.WithValue(ctx, probeKey{}, &probeState{probe: probe})
}

// GetProbe returns the Probe of ctx, or nil.
func GetProbe(ctx context.Context) Probe {
	if state, hasProbe := ctx.Value(probeKey{}).(*probeState); hasProbe {
		return state.probe
	}
	return nil
}

// RecordRepeatedProbe requires that ctx has a Probe.
func RecordRepeatedProbe(ctx context.Context) { ctx.Value(probeKey{}).(*probeState).isRepeated = true }

// HasRepeatedProbe reports whether a change with ctx, which must have a Probe, has called RecordRepeatedProbe.
func HasRepeatedProbe(ctx context.Context) bool {
	return ctx.Value(probeKey{}).(*probeState).isRepeated
}
