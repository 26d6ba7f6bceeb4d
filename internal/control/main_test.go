package control

import (
	"testing"

	"ecstore/internal/testutil/testparallel"
)

func TestMain(m *testing.M) {
	testparallel.RaiseLimit()
	uploadPeriodSeconds = 2 // The minimum of etcd.
	m.Run()
}
