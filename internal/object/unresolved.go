package object

import "fmt"

// UnresolvedKeyError fails a listing whose next entry depends on Key, which cannot be read.
type UnresolvedKeyError struct {
	Key string
	Err error
}

// Error implements error.
func (e *UnresolvedKeyError) Error() string {
	return fmt.Sprintf("resolving key %q of a listing: %v", e.Key, e.Err)
}

// Unwrap returns the error of the read.
func (e *UnresolvedKeyError) Unwrap() error { return e.Err }
