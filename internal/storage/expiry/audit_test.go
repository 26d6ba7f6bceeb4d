package expiry

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditLogHasEveryExpiredKey(t *testing.T) {
	f := newFixture(t, "a")
	var output strings.Builder
	f.service.AuditLogger = slog.New(slog.NewTextHandler(&output, nil))
	f.putObjects(written, "tiles:ID/a1", "tiles:ID/a2", "tiles:ID/b")
	f.runDueTurns()
	require.Equal(t, 2, strings.Count(output.String(), "\n"), output.String())
	require.Contains(t, output.String(), `msg="object expired" bucket=tiles key=a1 bytes=`)
	require.Contains(t, output.String(), `msg="object expired" bucket=tiles key=a2 bytes=`)
}
