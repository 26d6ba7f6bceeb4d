package audit

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
)

// TestSecretRotatesUnderLoad follows docs/operator/security.md.
func TestSecretRotatesUnderLoad(t *testing.T) {
	requireAllScenarios(t)
	c := startCluster(t, 14, "--controls", "3", "--storage-flag=--loopback-tls")
	path, _ := c.GetProcess("control-0").LookupFlag("--secret-file")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	oldSecret, newSecret := strings.TrimSpace(string(content)), rand.Text()+rand.Text()
	stopLoad := c.start(40 * time.Millisecond)
	defer func() {
		stopLoad()
		require.Positive(t, c.checkHistory().AnswerCounts[KindWrite])
	}()
	var keys []catalog.AccessKey
	for _, content := range []string{oldSecret + "\naccept: " + newSecret, newSecret + "\naccept: " + oldSecret, newSecret} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		for index := range 3 {
			c.Terminate(fmt.Sprint("control-", index))
			c.Restart(fmt.Sprint("control-", index))
		}
		var key catalog.AccessKey
		c.decodeOutput(&key, "key", "create")
		keys = append(keys, key)
		for pair := range slices.Chunk(c.servers, 2) {
			c.killServers(pair...)
			c.Restart(pair...)
			time.Sleep(healDelay)
		}
		for index := range proxyCount {
			c.crashProxy(index)
		}
	}
	stopLoad()
	c.waitUntilRepaired()
	c.waitUntilHealthy()
	c.readAllKeys(c.clients[uncachedProxy])
	for _, key := range keys {
		_, err := c.NewS3ClientWithKey(0, key.ID, key.Secret).ListBuckets(t.Context(), nil)
		require.NoError(t, err)
	}

	require.NoError(t, os.WriteFile(path, []byte(oldSecret), 0o600))
	_, err = c.TryCommand("key", "list")
	require.ErrorContains(t, err, "secret")
}
