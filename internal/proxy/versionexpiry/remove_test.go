package versionexpiry

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/catalogtest"
	"ecstore/internal/object"
	"ecstore/internal/protocol/history"
	"ecstore/internal/testutil/virtualtime"
)

const (
	expireAllAfterOneDay = "<Expiration><Days>1</Days></Expiration><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"
	keepOneVersion       = "<NoncurrentVersionExpiration><NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
)

// putCandidates gives expireAllAfterOneDay a removal of each kind.
func (f *fixture) putCandidates() (listing string) {
	f.putVersion("a", 1, "")
	f.putVersion("a", 2, "")
	f.putVersion("b", 0, "")
	return "a2 a1 b0"
}

// interruptedStore calls interrupt between the first check of each removal and its change, and fails with resultErr after that.
type interruptedStore struct {
	object.VersionStore
	interrupt func()
	resultErr error
}

func (s interruptedStore) Put(request object.PutRequest) (object.Info, error) {
	if request.Versioning == nil {
		return s.VersionStore.Put(request)
	}
	s.interrupt()
	info, err := s.VersionStore.Put(request)
	return info, s.replaceSuccess(err)
}

func (s interruptedStore) DeleteVersion(key string, id object.HistoryID, check func(*object.Info) error, client object.Client) (bool, error) {
	wasDeleteMarker, err := s.VersionStore.DeleteVersion(key, id, func(info *object.Info) error {
		defer s.interrupt()
		return check(info)
	}, client)
	return wasDeleteMarker, s.replaceSuccess(err)
}

func (s interruptedStore) ExpireEntry(key string, id object.HistoryID, isExpired func(object.Info) (bool, error), client object.Client) (bool, error) {
	isRemoved, err := s.VersionStore.ExpireEntry(key, id, func(info object.Info) (bool, error) {
		defer s.interrupt()
		return isExpired(info)
	}, client)
	return isRemoved, s.replaceSuccess(err)
}

func (s interruptedStore) replaceSuccess(err error) error {
	if err == nil {
		return s.resultErr
	}
	return err
}

func TestRemovalChecksTheRulesJustBeforeItsProposal(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"rule is narrowed": func(f *fixture) { f.setRule("<Prefix>other</Prefix>", expireAllAfterOneDay) },
		"lease is lost":    func(f *fixture) { f.Catalog.(*catalogtest.Catalog).IsDisconnected.Store(true) },
	} {
		virtualtime.Run(t, name, func(t *testing.T) {
			f := newFixture(t)
			listing := f.putCandidates()
			f.setRule("", expireAllAfterOneDay)
			var checked sync.WaitGroup
			checked.Add(3)
			interruptOnce := sync.OnceFunc(func() { interrupt(f) })
			f.Store = interruptedStore{VersionStore: f.Store, interrupt: func() {
				checked.Done()
				checked.Wait()
				interruptOnce()
			}}
			f.requireAfter(5*day, listing)
		})
	}
}

func TestVersionStaysIfANewerOneIsDeletedDuringItsRemoval(t *testing.T) {
	for name, deletedIndex := range map[string]int{"noncurrent": 1, "current": 2} {
		virtualtime.Run(t, name, func(t *testing.T) {
			f := newFixture(t)
			ids := []object.HistoryID{f.putVersion("a", 1, ""), f.putVersion("a", 2, ""), f.putVersion("a", 3, "")}
			f.setRule("", keepOneVersion)
			store := f.Store
			f.Store = interruptedStore{VersionStore: store, interrupt: sync.OnceFunc(func() {
				_, err := store.DeleteVersion("tiles/a", ids[deletedIndex], nil, nil)
				require.NoError(t, err)
			})}
			f.requireAfter(2*history.MinEntryAge, map[string]string{"noncurrent": "a3 a1", "current": "a2 a1"}[name])
		})
	}
}

// skewedStore has fast clocks in the partition of the passRecord.
type skewedStore struct{ object.VersionStore }

func (s skewedStore) ReadClock(key string) (time.Time, error) {
	now, err := s.VersionStore.ReadClock(key)
	if key == object.FormatExpiryKey("tiles/") {
		now = now.Add(40 * day)
	}
	return now, err
}

func TestClocksOfOtherPartitionsRemoveNothing(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		listing := f.putCandidates()
		f.setRule("", expireAllAfterOneDay)
		f.Store = skewedStore{f.Store}
		f.requireAfter(time.Hour, listing)
		f.requireAfter(2*day, "a0 a2")
	})
}

func TestOverwritesOfTheNullVersionDoNotRestartTheNoncurrentAge(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putVersion("a", 1, "")
		f.versioning.WritesNull = true
		f.putVersion("a", 2, "")
		f.requireAfter(5*day, "a2 a1")
		f.putVersion("a", 3, "")
		f.setRule("", "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>")
		f.requireAfter(0, "a3")
	})
}

func TestReplacementTimeIncludesTheDurationOfASlowWrite(t *testing.T) {
	renewed := time.Date(2027, 1, 1, 23, 59, 0, 0, time.UTC)
	for successorDelay, expected := range map[time.Duration]time.Duration{-day: 0, 5 * time.Minute: 5 * time.Minute, day: maxReplacementDelay} {
		successor := object.HistoryID{Nanos: uint64(renewed.Add(successorDelay).UnixNano())}
		require.Equal(t, renewed.Add(expected), getReplacementTime(&object.Info{AgeOrigin: renewed}, successor))
	}
}

func TestStampedMarkerStaysForItsLifetime(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putVersion("plain", 0, "")
		f.stamp = "stamp"
		f.putVersion("stamped", 0, "")
		f.setRule("", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>")
		f.requireAfter(catalog.StampedMarkerLifetime-time.Hour, "stamped0")
		f.requireAfter(2*time.Hour, "")
	})
}

func TestRemovalWithAnUnknownOutcomeIsAudited(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putCandidates()
		f.setRule("", expireAllAfterOneDay)
		var output strings.Builder
		f.AuditLogger = slog.New(slog.NewTextHandler(&output, nil))
		f.Store = interruptedStore{VersionStore: f.Store, interrupt: func() {}, resultErr: object.ErrUnavailable}
		f.requireAfter(5*day, "a0 a2")
		for _, kind := range []string{"current", "noncurrent", "delete_marker"} {
			require.Regexp(t, `msg="version expiry unconfirmed" bucket=tiles key=[ab] version_id=\w+ kind=`+kind, output.String())
		}
	})
}
