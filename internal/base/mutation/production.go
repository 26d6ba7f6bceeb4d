//go:build !mutation

package mutation

// IsDisabled is false without the build tag "mutation", so the compiler removes the call and the
// code that depends on it.
func IsDisabled(rule string) bool { return false }
