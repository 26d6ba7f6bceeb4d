package copyrun

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/object/objecttest"
)

func registerRun(t *testing.T, registry Registry, prefix string) (token string) {
	token, err := registry.Register(prefix)
	require.NoError(t, err)
	return token
}

func checkWrite(t *testing.T, registry Registry, token, key string) error {
	guard, err := registry.NewGuard(token, key, time.Now)
	require.NoError(t, err)
	return guard.Check()
}

func TestRunSupersedesEarlierTokensOnlyUnderItsPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := NewRegistry(objecttest.NewStore(), "tiles", new(Cache))
		_, err := registry.ReadNewestToken()
		require.ErrorIs(t, err, object.ErrNotFound)
		zoom13, whole, zoom14 := registerRun(t, registry, "13/"), registerRun(t, registry, ""), registerRun(t, registry, "14/")
		require.ErrorIs(t, checkWrite(t, registry, zoom13, "13/0"), ErrSuperseded)
		require.ErrorIs(t, checkWrite(t, registry, whole, "14/0"), ErrSuperseded)
		require.ErrorIs(t, checkWrite(t, registry, generateToken(), "15/0"), ErrSuperseded)
		require.NoError(t, checkWrite(t, registry, whole, "13/0"))
		require.NoError(t, checkWrite(t, registry, zoom14, "14/0"))
		newest, err := registry.ReadNewestToken()
		require.NoError(t, err)
		require.Equal(t, zoom14, newest)
		require.NoError(t, checkWrite(t, registry, newest, "13/0"), "any run may adopt the newest token")
	})
}

func TestDroppedRegistrationRefusesItsToken(t *testing.T) {
	registry, longPrefix := NewRegistry(objecttest.NewStore(), "tiles", new(Cache)), strings.Repeat("p", 1024)
	first := registerRun(t, registry, "a")
	for range maxRecordLength/len(longPrefix) + 1 {
		registerRun(t, registry, longPrefix)
	}
	current, _, err := registry.readRecord()
	require.NoError(t, err)
	require.LessOrEqual(t, len(current), maxRecordLength)
	require.ErrorIs(t, checkWrite(t, registry, first, "a"), ErrSuperseded)
}

func failReads(method, _ string) error {
	if method == "Get" {
		return object.ErrUnavailable
	}
	return nil
}

func TestUnreadableRecordIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objecttest.NewStore()
		registry := NewRegistry(store, "tiles", new(Cache))
		first := registerRun(t, registry, "13/")
		store.InjectError = failReads
		second := registerRun(t, registry, "14/")
		store.InjectError = nil
		require.NoError(t, checkWrite(t, registry, second, "14/0"))
		require.ErrorIs(t, checkWrite(t, registry, first, "13/0"), ErrSuperseded)
	})
}

func TestLongWriteLearnsOfALaterRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objecttest.NewStore()
		registry := NewRegistry(store, "tiles", new(Cache))
		guard, err := registry.NewGuard(registerRun(t, registry, ""), "tile", time.Now)
		require.NoError(t, err)
		renewConfirmation := func() error {
			time.Sleep(confirmationLifetime)
			require.Error(t, guard.Check(), "an expired confirmation allows no commit")
			require.True(t, guard.IsRenewalPending())
			synctest.Wait()
			return guard.Check()
		}
		require.NoError(t, renewConfirmation())
		store.InjectError = failReads
		require.ErrorIs(t, renewConfirmation(), object.ErrUnavailable)
		store.InjectError = nil
		registerRun(t, registry, "")
		require.ErrorIs(t, renewConfirmation(), ErrSuperseded)
		require.False(t, guard.IsRenewalPending())
	})
}

func TestSharedReadEndsWithinTheStartDelayAndRefusesNoNewToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objecttest.NewStore()
		registry, otherProxy := NewRegistry(store, "tiles", new(Cache)), NewRegistry(store, "tiles", new(Cache))
		first := registerRun(t, otherProxy, "")
		require.NoError(t, checkWrite(t, registry, first, "tile"))
		second := registerRun(t, otherProxy, "")
		require.NoError(t, checkWrite(t, registry, second, "tile"))

		store.InjectError = failReads
		guard, err := registry.NewGuard(second, "tile", time.Now)
		require.NoError(t, err, "the second write needs no read")
		store.InjectError = nil
		registerRun(t, otherProxy, "")
		time.Sleep(maxSharedAge)
		require.ErrorIs(t, checkWrite(t, registry, second, "tile"), ErrSuperseded)
		time.Sleep(confirmationLifetime - maxSharedAge)
		require.ErrorIs(t, guard.Check(), object.ErrUnavailable)
	})
}
