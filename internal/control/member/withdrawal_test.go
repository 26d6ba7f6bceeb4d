package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
)

func TestServerReadsItsOwnWithdrawalsOnlyFromARunningControlPlane(t *testing.T) {
	c := startTestCluster(t, 1, 14)
	client := c.connect(t.TempDir(), false)
	expected := []control.Withdrawal{{Partition: 0, Epoch: 3}, {Partition: 2, Epoch: 1}}
	for _, withdrawal := range expected {
		require.NoError(t, client.RecordWithdrawal(t.Context(), 1, withdrawal))
	}
	require.NoError(t, client.RecordWithdrawal(t.Context(), 11, control.Withdrawal{Partition: 1, Epoch: 1}))
	var withdrawals []control.Withdrawal
	var err error
	waitUntil(t, "the control plane answers within the timeout", func() bool {
		withdrawals, err = client.ReadWithdrawals(t.Context(), 1)
		return err == nil
	})
	require.Equal(t, expected, withdrawals)

	c.members[0].stop()
	_, err = client.ReadWithdrawals(t.Context(), 1)
	require.Error(t, err)
}
