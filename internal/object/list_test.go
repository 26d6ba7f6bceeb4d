package object

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListAllFollowsThePagesUntilTheEndOrAnError(t *testing.T) {
	errMissingPage := errors.New("no page for this StartAfter")
	pagesByStartAfter := map[string]ListPage{
		"":  {Entries: []ListEntry{{Key: "a"}, {Key: "b"}}, Truncated: true},
		"b": {Entries: []ListEntry{{Key: "c"}}},
		"x": {Entries: []ListEntry{{Key: "y"}}, Truncated: true},
	}
	listPage := func(request ListRequest) (ListPage, error) {
		if page, exists := pagesByStartAfter[request.StartAfter]; exists {
			return page, nil
		}
		return ListPage{}, errMissingPage
	}
	listKeys := func(startAfter string) (keys []string, errs []error) {
		for entry, err := range ListAll(listPage, ListRequest{StartAfter: startAfter}) {
			keys, errs = append(keys, entry.Key), append(errs, err)
		}
		return keys, errs
	}

	keys, errs := listKeys("")
	require.Equal(t, []string{"a", "b", "c"}, keys)
	require.Equal(t, []error{nil, nil, nil}, errs)
	keys, errs = listKeys("x")
	require.Equal(t, []string{"y", ""}, keys)
	require.Equal(t, []error{nil, errMissingPage}, errs)
}
