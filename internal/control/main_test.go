package control

import (
	"testing"

	"ecstore/internal/testutil/testparallel"
)

func TestMain(m *testing.M) {
	testparallel.RaiseLimit()
	m.Run()
}
