package protocol

import "errors"

// ErrPreconditionFailed fails a conditional change, which has no effect, because of the key's current object.
var ErrPreconditionFailed = errors.New("the current object does not satisfy the condition")
