package member

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMapIsCurrentOnlyWhileTheControlPlaneConfirmsIt(t *testing.T) {
	c := startTestCluster(t, 1, 14)
	client := c.connect(t.TempDir(), false)
	waitUntil(t, "the map is current", func() bool { return client.IsMapCurrent(t.Context()) })
	c.members[0].stop()
	require.False(t, client.IsMapCurrent(t.Context()))
}
