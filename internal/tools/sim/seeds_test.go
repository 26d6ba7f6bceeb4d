package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In this seed a completion is still running when overwriteUnreadableKeys reaches the record of its upload.
func TestFinalOverwriteOfUploadRecordWaitsForCompletions(t *testing.T) {
	_, violation := RunSeed(970346888, nil)
	require.Nil(t, violation)
}
