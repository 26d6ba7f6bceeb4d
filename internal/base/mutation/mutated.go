//go:build mutation

package mutation

import "os"

var disabledRule = os.Getenv(Variable)

// IsDisabled reports whether Variable names rule.
func IsDisabled(rule string) bool { return rule == disabledRule }
