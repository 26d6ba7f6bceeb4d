package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// A tag update reads a version for seconds, during which the key is overwritten and re-tagged. The reservation for the new version
// displaces that of an abandoned update of the old one, and the clocks differ by a minute. See journal/bugs/displaced-tag-reservation.md.
func TestKnownIssueTagUpdateOfAReplacedVersionSortsBelowAFailedOne(t *testing.T) {
	_, violation := RunSeed(930000588746, nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Nil(t, violation) })
	require.ErrorContains(t, violation, "TAG#62 a via p3 sorts after TAG#67 a via p1")
}
