package control

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// No archived cluster has accepted a loss, so this test fixes what that stores.
func TestAcceptedLossKeepsItsStoredRecords(t *testing.T) {
	require.Equal(t, "/v1/withdrawals/7/", FormatWithdrawalPrefix(7))
	require.Equal(t, `{"partition":3,"epoch":5}`, EncodeJSON(Withdrawal{Partition: 3, Epoch: 5}))
	require.Equal(t, "/v1/feed-restart", FeedRestartKey)
}
