package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// failingStore answers each Get with the next of errs.
type failingStore struct {
	object.Store
	errs []error
}

func (s *failingStore) Get(object.GetRequest) (_ object.Object, err error) {
	err, s.errs = s.errs[0], s.errs[1:]
	return object.Object{}, err
}

func TestOnlyAConclusiveRefusalMakesAKeyUnreadable(t *testing.T) {
	timeoutErr := fmt.Errorf("%w: %w", object.ErrUnavailable, protocol.ErrDeadline)
	for _, test := range []struct {
		errs                 []error
		isReadable, hasError bool
	}{
		{[]error{timeoutErr, object.ErrOverloaded, nil}, true, false},
		{[]error{object.ErrNotFound}, true, false},
		{[]error{protocol.ErrFewFragments}, false, false},
		{[]error{timeoutErr, timeoutErr, timeoutErr}, false, false},
		{[]error{object.ErrOverloaded, object.ErrOverloaded, object.ErrOverloaded}, false, true},
	} {
		isReadable, err := checkReadable(t.Context(), &failingStore{errs: test.errs}, "key")
		require.Equal(t, [2]bool{test.isReadable, test.hasError}, [2]bool{isReadable, err != nil}, "%v", test.errs)
	}
}
