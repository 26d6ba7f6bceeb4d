package knownissues

import (
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
)

var runsKnownIssues = flag.Bool("known-issues", false, "run the expected-failure tests that mount a tmpfs")

const (
	bucket      = "tiles"
	clientCount = 12
	batchSize   = 100
	objectSize  = 150_000
)

// moveToSmallDisks restarts every storage server on a tmpfs of 24 MiB.
func moveToSmallDisks(t *testing.T, cluster *devclustertest.Cluster) {
	var names []string
	for _, server := range cluster.FilterByRole(clusterfile.RoleStorage) {
		names = append(names, server.ID)
	}
	cluster.Terminate(names...)
	for _, name := range names {
		directory := cluster.GetProcess(name).DataDirectory
		require.NoError(t, os.Rename(directory, directory+".original"))
		require.NoError(t, os.Mkdir(directory, 0o700))
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=24m"); err != nil {
			t.Skipf("cannot mount a tmpfs on %s: %v", directory, err)
		}
		t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
		require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".original")))
	}
	cluster.Restart(names...)
	cluster.RunCommand("repair", "status", "--wait")
}

// putBatch writes batchSize new objects, and adds their HTTP statuses to statusCounts.
func putBatch(t *testing.T, client *s3.Client, body []byte, statusCounts map[int]int) {
	var mutex sync.Mutex
	var clients errgroup.Group
	clients.SetLimit(clientCount)
	for range batchSize {
		clients.Go(func() error {
			_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: aws.String(rand.Text()), Body: bytes.NewReader(body)})
			status := http.StatusOK
			if response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse && response.HTTPStatusCode() != 0 {
				status = response.HTTPStatusCode()
			} else if err != nil {
				return fmt.Errorf("a PUT got no response: %w", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			statusCounts[status]++
			return nil
		})
	}
	require.NoError(t, clients.Wait())
}

// A PUT should succeed, or get 507 once the disks are full. But the fragments of refused PUTs take the space that
// compaction frees, so no PUT finds space on enough servers at once. That is a race, so a run in which it does not
// occur is skipped.
func TestKnownIssueRefusedPutsKeepDisksFull(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("requires -known-issues")
	}
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions=32", "--storage-env=GOMAXPROCS=2"}})
	client := cluster.NewS3Client(0)
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(bucket)})
	require.NoError(t, err)
	moveToSmallDisks(t, cluster)
	body := make([]byte, objectSize)
	rand.Read(body)

	statusCounts := map[int]int{}
	cluster.WaitUntil("a PUT is refused", func() bool {
		clear(statusCounts)
		putBatch(t, client, body, statusCounts)
		return statusCounts[http.StatusOK] < batchSize
	})
	clear(statusCounts)
	putCount := 0
	for start := time.Now(); time.Since(start) < 15*time.Second; putCount += batchSize {
		putBatch(t, client, body, statusCounts)
	}
	if statusCounts[http.StatusServiceUnavailable] < putCount*9/10 {
		t.Skipf("the known issue did not show; if it is fixed, make this an ordinary test: statuses=%v", statusCounts)
	}
	t.Logf("expected failure: statuses=%v after the first refusal", statusCounts)
}
