package member

import (
	"testing"

	"ecstore/internal/control/catalogdb"
	"ecstore/internal/testutil/testparallel"
)

func TestMain(m *testing.M) {
	testparallel.RaiseLimit()
	catalogdb.UploadPeriodSeconds = 2 // The minimum of etcd.
	m.Run()
}
