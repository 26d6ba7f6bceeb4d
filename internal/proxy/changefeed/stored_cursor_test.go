package changefeed

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/testutil/knownissue"
)

// readFromStoredCursor returns the error of a consumer that resumes at the stored cursor "hook".
func (f *fixture) readFromStoredCursor(p *testProxy, prefix string) error {
	stored, err := p.LoadCursor(f.getBucket(), "hook", prefix)
	if err == nil {
		_, err = p.ReadEvents(f.openCursor(p, f.getBucket().Feed.ID, stored.Cursor), prefix, func(*feedapi.Event) {})
	}
	return err
}

func (f *fixture) listCursorPrefixes(p *testProxy) (prefixes []string) {
	cursors, err := p.ListCursors(f.getBucket())
	require.NoError(f.t, err)
	for _, cursor := range cursors {
		prefixes = append(prefixes, cursor.Prefix)
	}
	return prefixes
}

func TestCursorWithoutItsRecordHasExpiredUntilItIsDeleted(t *testing.T) {
	const prefix = "a&hook=é +%/"
	for name, loseRecord := range map[string]func(*fixture, *testProxy){
		"new feed": func(f *fixture, p *testProxy) {
			f.setFeed("tiles", "")
			f.enableFeed(p, "tiles", "G")
		},
		"lost disks": func(f *fixture, _ *testProxy) {
			require.NoError(f.t, f.store.Delete(formatCursorKey("F", "hook", prefix), nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				p := f.startProxy("a")
				cursor := f.enableFeed(p, "tiles", "F")
				require.NoError(t, f.storeCursor(p, "hook", prefix, cursor))
				require.NoError(t, f.storeCursor(p, "hook", "", cursor))
				loseRecord(f, p)
				require.ErrorIs(t, f.readFromStoredCursor(p, prefix), errTrimmed)
				require.ErrorContains(t, f.readFromStoredCursor(p, "a"), "NoSuchCursor")
				require.ElementsMatch(t, []string{"", prefix}, f.listCursorPrefixes(p))

				require.NoError(t, p.DeleteCursor(f.getBucket(), "hook", prefix, nil))
				require.ErrorContains(t, f.readFromStoredCursor(p, prefix), "NoSuchCursor")
				require.EqualValues(t, "hook=", f.getBucket().Cursors)
			})
		})
	}
}

func TestFailedChangeOfTheCatalogExpiresNoCursor(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		cursor := f.enableFeed(p, "tiles", "F")
		p.catalog.isCutOff.Store(true)
		require.ErrorContains(t, f.storeCursor(p, "hook", "", cursor), "ServiceUnavailable")
		require.NoError(t, f.readFromStoredCursor(p, ""))
		p.catalog.isCutOff.Store(false)
		require.NoError(t, f.storeCursor(p, "hook", "", cursor))
		require.EqualValues(t, "hook=", f.getBucket().Cursors)

		p.catalog.isCutOff.Store(true)
		require.NoError(t, f.storeCursor(p, "hook", "", cursor), "an existing cursor needs no control plane")
		require.ErrorContains(t, p.DeleteCursor(f.getBucket(), "hook", "", nil), "ServiceUnavailable")
		require.ErrorContains(t, f.readFromStoredCursor(p, ""), "NoSuchCursor")
		require.Empty(t, f.listCursorPrefixes(p))
	})
}

func TestCursorEntersTheCatalogOnlyAtVersion5(t *testing.T) {
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		p.store.isAtVersion4.Store(true)
		cursor := f.enableFeed(p, "tiles", "F")
		require.NoError(t, f.storeCursor(p, "hook", "", cursor))
		require.Empty(t, f.getBucket().Cursors)
		p.store.isAtVersion4.Store(false)
		require.NoError(t, f.storeCursor(p, "hook", "", cursor))
		require.EqualValues(t, "hook=", f.getBucket().Cursors)
	})
}

func TestKnownIssueCursorOfVersion4VanishesWithItsFeed(t *testing.T) {
	var err error
	runFixture(t, func(f *fixture) {
		p := f.startProxy("a")
		p.store.isAtVersion4.Store(true)
		require.NoError(f.t, f.storeCursor(p, "hook", "", f.enableFeed(p, "tiles", "F")))
		p.store.isAtVersion4.Store(false)
		f.setFeed("tiles", "")
		f.enableFeed(p, "tiles", "G")
		err = f.readFromStoredCursor(p, "")
	})
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.ErrorIs(t, err, errTrimmed) })
}
