package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

func TestKnownIssueFullFileSystemRefusesDeletes(t *testing.T) {
	d := newSmallDisk(t)
	require.NoError(t, errors.Join(d.writeKey(0), d.Close()))
	d.fileSystem.CapacityBytes.Store(1)
	d.openStore()
	err := d.Apply("key0", testPartition, newDelete(100), nil)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}
