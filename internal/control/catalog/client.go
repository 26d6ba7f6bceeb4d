package catalog

import (
	"context"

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
