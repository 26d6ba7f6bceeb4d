package object

import "iter"

// ListAll yields the entries of request and of all following pages, which it gets from listPage as they are needed.
// The first error ends the sequence. request.AllowsEmptyPage must be false.
func ListAll(listPage func(ListRequest) (ListPage, error), request ListRequest) iter.Seq2[ListEntry, error] {
	return func(yield func(ListEntry, error) bool) {
		for nextRequest := request; ; {
			page, err := listPage(nextRequest)
			if err != nil {
				yield(ListEntry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
				nextRequest.StartAfter = entry.Key
			}
			if !page.Truncated || len(page.Entries) == 0 {
				return
			}
		}
	}
}
