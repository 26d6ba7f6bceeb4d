package change

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestClaimsOfFormat2AreConverted(t *testing.T) {
	id, number := strings.Repeat("v", 16), func(value string) string { return strings.Repeat("\x00", 7) + value }
	version := protocol.VersionID([]byte(id))
	for encoded, expected := range map[string]uploadClaim{
		id + number("\x01") + number("\x02"): {claimTarget{Version: version, Timestamp: 1, WallNanos: 2}, []uint64{unlistedAttempts}, true, false},
		id + number("\x03") + id + "\x01" + number("\x04"): {
			claimTarget{Version: version, IsConditional: true, Base: claimedBase{version, true, 4}}, []uint64{unlistedAttempts}, true, false,
		},
	} {
		claim := decodeClaim(encoded)
		require.Equal(t, &expected, claim)
		expected.isFormat2 = false
		require.Equal(t, &expected, decodeClaim(claim.encode()))
	}
	require.Nil(t, decodeClaim(""))
	require.Nil(t, decodeClaim(abortOutcome))
}

func TestFullClaimOutlastsAnEarlierResolution(t *testing.T) {
	claim := &uploadClaim{attempts: []uint64{1}}
	resolved, later := slices.Clone(claim.attempts), []uint64(nil)
	claim.addAttempt(3)
	for nonce := uint64(5); nonce < 100; nonce += 2 {
		claim.addAttempt(nonce)
		later = append(later, nonce)
		require.Less(t, len(claim.encode()), 256)
	}
	claim.removeAttempts(slices.Concat(resolved, later)...)
	require.NotEmpty(t, claim.encode(), "attempt 3 may still publish the upload")
}
