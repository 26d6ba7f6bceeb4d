package controltest

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
	"ecstore/internal/object/objecttest"
)

// Credentials are those of every cluster in the tests of one process.
var Credentials = security.GenerateCredentials()

// MemoryLog is a catalog log in memory.
type MemoryLog struct {
	Log           *mirror.Log
	Store         *objecttest.Store
	CallCount     atomic.Int64
	IsUnavailable atomic.Bool
	LostKey       atomic.Value
}

// NewMemoryLog returns an empty log. Its calls fail while IsUnavailable is set, and for the key in LostKey.
func NewMemoryLog() *MemoryLog {
	l := &MemoryLog{Store: objecttest.NewStore()}
	l.Log = mirror.NewLog(l.Store, Credentials)
	l.Store.InjectError = func(_, key string) error {
		l.CallCount.Add(1)
		if l.IsUnavailable.Load() || l.LostKey.Load() == key {
			return object.ErrUnavailable
		}
		return nil
	}
	return l
}

// versionedStore is a store in a cluster at clusterVersion.
type versionedStore struct {
	object.Store
	clusterVersion format.Version
}

func (s versionedStore) GetClusterVersion() format.Version { return s.clusterVersion }

// OpenAtVersion opens the same entries as a cluster at clusterVersion does.
func (l *MemoryLog) OpenAtVersion(clusterVersion format.Version) *mirror.Log {
	return mirror.NewLog(versionedStore{l.Store, clusterVersion}, Credentials)
}

// StoreVersion1Record stores a record as cluster version 1 did.
func (l *MemoryLog) StoreVersion1Record(t *testing.T, key, content string) {
	_, err := l.Store.Put(object.PutRequest{Key: key, Body: strings.NewReader(content), Size: int64(len(content)), Finish: func(uint64) (string, error) { return "", nil }})
	require.NoError(t, err)
}

// StoreRevocation stores the revocation of the access key "revoked" as the entry sequence.
func (l *MemoryLog) StoreRevocation(t *testing.T, sequence int64) {
	revocation := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{"revoked": nil}, LogSequence: sequence}
	require.NoError(t, l.Log.StoreChange(sequence, catalog.Change{Contents: revocation}))
}

// FailingStore answers each Get with the next of errs.
type FailingStore struct {
	object.Store
	Errs []error
}

func (s *FailingStore) Get(object.GetRequest) (_ object.Object, err error) {
	err, s.Errs = s.Errs[0], s.Errs[1:]
	return object.Object{}, err
}
