package main

import (
	"encoding/json"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func TestFailedCommandsAreInTheAuditTrailAtEveryLogLevel(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}})
	cluster.Terminate("control-0")
	member := cluster.GetProcess("control-0")
	member.Argv = append(member.Argv, "--log-level=warn")
	cluster.Restart("control-0")
	var key catalog.AccessKey
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand("key", "create", "--json")), &key))
	cluster.Kill("storage-0", "storage-1", "storage-2", "storage-3", "storage-4")
	for _, arguments := range [][]string{{"node", "ok-to-stop", "storage-5"}, {"key", "revoke", key.Secret}, {"key", "revoke", key.ID}, {"key", "create"}} {
		_, err := cluster.TryCommand(arguments...)
		require.Error(t, err, arguments)
	}
	var log []byte
	cluster.WaitUntil("the lines of the failed commands", func() bool {
		log, _ = os.ReadFile(cluster.GetProcess("control-0").GetLogPath())
		return regexp.MustCompile(`(?s)key revoke ` + key.ID + `" subject="".*key create" subject=failed`).Match(log)
	})
	require.NotContains(t, string(log), "ok-to-stop")
	require.NotContains(t, string(log), key.Secret)
}
