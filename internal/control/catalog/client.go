package catalog

import (
	"context"
	"time"

	"ecstore/internal/object"
)

type clientKey struct{}

// WithClient returns a context with which each attempt of a change fails with object.ErrAbandoned once isDisconnected
// returns true. Only the goroutine of the change calls isDisconnected. The steps after a commit need no client.
func WithClient(ctx context.Context, isDisconnected func() bool) context.Context {
	return context.WithValue(ctx, clientKey{}, isDisconnected)
}

// CheckClient returns object.ErrAbandoned if ctx has a client that has disconnected.
func CheckClient(ctx context.Context) error {
	if isDisconnected, hasClient := ctx.Value(clientKey{}).(func() bool); hasClient && isDisconnected() {
		return object.ErrAbandoned
	}
	return nil
}

type probeKey struct{}

// Probe reports whether a client has acknowledged, within timeout, bytes that were sent after the call began.
type Probe func(timeout time.Duration) (isAnswered bool)

// WithProbe adds to WithClient for a client whose disconnection the network can hide. Only the goroutine of the change calls probe.
func WithProbe(ctx context.Context, probe Probe) context.Context {
	return context.WithValue(ctx, probeKey{}, probe)
}

// GetProbe returns the Probe of ctx, or nil.
func GetProbe(ctx context.Context) Probe {
	probe, _ := ctx.Value(probeKey{}).(Probe)
	return probe
}
