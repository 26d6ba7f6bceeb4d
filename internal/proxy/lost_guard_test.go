package proxy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
)

// Between the reservation and the commit of an update, a self-copy guards its version and fails. Other writes then replace the version.
//
//mutation:requires an update ignores the guard of a change that has lost
func TestUpdateIsRefusedOnlyIfAGuardedChangeHasReplacedItsVersion(t *testing.T) {
	for _, isSuccessorGuarded := range []bool{false, true} {
		virtualtime.Test(t, func(t *testing.T) {
			const key = "b/tile"
			p, cluster := newSmallProxy(t, t.TempDir())
			other := newSecondProxy(cluster)
			put := func(isGuarded bool, client object.Client) error {
				_, err := other.Put(object.PutRequest{
					Key: key, Body: strings.NewReader(""), Client: client, Finish: func(uint64) (string, error) { return "", nil },
					Condition: &object.Condition{Evaluate: func(*object.Info) error { return nil }, InheritsTags: func(object.Info) bool { return isGuarded }},
				})
				return err
			}
			require.NoError(t, put(false, nil))
			err := p.UpdateTags(key, "new", &distantClient{waitForRoundTrip: func() {
				assert.ErrorIs(t, put(true, new(clientLostAtProbe)), object.ErrAbandoned)
				assert.NoError(t, put(isSuccessorGuarded, nil))
				assert.NoError(t, put(false, nil))
			}})
			if isSuccessorGuarded {
				require.ErrorIs(t, err, protocol.ErrGuarded)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
