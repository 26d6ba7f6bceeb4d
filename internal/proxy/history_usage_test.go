package proxy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

func TestKnownIssueFailedWriteLeavesACopyOfTheCurrentVersion(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const key = "b/tile"
		p, _ := newSmallProxy(t, t.TempDir())
		id := requireVersion(t, p, key, []byte("old"))
		_, err := p.Put(object.PutRequest{
			Key: key, Client: new(clientLostAtProbe), Body: strings.NewReader("new"), Size: 3, Versioning: new(object.Versioning),
			Finish: func(uint64) (string, error) { return "", nil },
		})
		require.ErrorIs(t, err, object.ErrAbandoned)
		require.Equal(t, []object.HistoryID{id}, listVersionIDs(t, p, "b/"))
		// The usage counts every visible entry as a noncurrent version.
		entries, err := p.List(object.ListRequest{Prefix: object.FormatEntryPrefix(key), Limit: 10})
		require.NoError(t, err)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, entries.Entries) })
	})
}
