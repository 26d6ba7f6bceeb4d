package compatibility

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/s3api/versionapi"
	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/restore"
)

// keyHistory is the model of a key with one writer. The release has bugs in races, which would hide those of the upgrade.
type keyHistory struct {
	key      string
	versions []expectedVersion
	random   *rand.Rand
}

// addVersion replaces the null version if id is nil or null.
func (h *keyHistory) addVersion(id *string, version expectedVersion) {
	if version.ID = aws.ToString(id); version.ID == "" {
		version.ID = versionapi.NullID
	}
	h.versions = append(slices.DeleteFunc(h.versions, func(v expectedVersion) bool { return v.ID == version.ID }), version)
}

// sendChange updates the model only if the change succeeds.
func (h *keyHistory) sendChange(t *testing.T, client *s3.Client) error {
	const maxVersionCount = 5
	ctx, name, choice := t.Context(), aws.String(versionedBucket), h.random.IntN(10)
	if len(h.versions) == 0 || choice < 4 && len(h.versions) < maxVersionCount {
		version := expectedVersion{Seed: fmt.Sprint(h.random.Uint64()), Size: []int{0, 3000, 700 << 10, linkedSize}[choice%4], Tags: "render=0"}
		id, err := sendVersion(ctx, client, h.key, version)
		if err == nil {
			h.addVersion(id, version)
		}
		return err
	}
	index := h.random.IntN(len(h.versions))
	target, current := &h.versions[index], h.versions[len(h.versions)-1]
	switch {
	case choice == 4:
		output, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: &h.key})
		if err == nil {
			h.addVersion(output.VersionId, expectedVersion{})
		}
		return err
	case choice == 5 && current.Seed != "":
		output, err := client.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: name, Key: &h.key, CopySource: aws.String(versionedBucket + "/" + h.key), MetadataDirective: types.MetadataDirectiveReplace,
		})
		if err == nil {
			h.addVersion(output.VersionId, current)
		}
		return err
	case choice > 6 && target.Seed != "":
		value := fmt.Sprint(h.random.Uint32())
		_, err := client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
			Bucket: name, Key: &h.key, VersionId: &target.ID, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: aws.String("render"), Value: &value}}},
		})
		if err == nil {
			target.Tags = "render=" + value
		}
		return err
	}
	_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: &h.key, VersionId: &target.ID})
	if err == nil {
		h.versions = slices.Delete(h.versions, index, index+1)
	}
	return err
}

func (h *keyHistory) requireVersions(t *testing.T, client *s3.Client) {
	requireVersions(t, client, h.key, map[string][]expectedVersion{h.key: h.versions})
}

// runVersionedLoad changes each key through random proxies during step and after it, and reads all its versions after each change.
func (u *upgrade) runVersionedLoad(histories []*keyHistory, proxyIndexes []int, step func()) {
	const finalChangeCount = 12
	var hasStepEnded atomic.Bool
	var changeCount, refusalCount atomic.Int64
	var writers sync.WaitGroup
	defer func() {
		hasStepEnded.Store(true)
		writers.Wait()
		u.t.Logf("change_count=%d refusal_count=%d", changeCount.Load(), refusalCount.Load())
		require.False(u.t, u.t.Failed())
		require.Less(u.t, 20*refusalCount.Load(), changeCount.Load())
	}()
	var clients []*s3.Client
	for _, index := range proxyIndexes {
		clients = append(clients, u.NewS3Client(index))
	}
	for _, h := range histories {
		writers.Go(func() {
			for remainingCount := finalChangeCount; remainingCount > 0; changeCount.Add(1) {
				if hasStepEnded.Load() {
					remainingCount--
				}
				err := h.sendChange(u.t, clients[h.random.IntN(len(clients))])
				// The stop of a server may refuse a conditional change, whose outcome is then unknown.
				if response, isResponse := errors.AsType[*smithyhttp.ResponseError](err); isResponse && response.HTTPStatusCode() == http.StatusServiceUnavailable {
					h.key, h.versions = fmt.Sprintf("%016x", h.random.Uint64()), nil
					refusalCount.Add(1)
					continue
				}
				require.NoError(u.t, err, "key=%q", h.key)
				h.requireVersions(u.t, clients[h.random.IntN(len(clients))])
			}
		})
	}
	step()
}

func TestRollingUpgradeKeepsVersions(t *testing.T) {
	if !*runsRollingUpgrade {
		t.Skip("needs -rolling-upgrade")
	}
	t.Parallel()
	u := startRelease(t, format.Version4, devclustertest.Options{Arguments: []string{"--proxies", "3", "--controls", "3", "--partitions", "8"}})
	setStatus := func(proxyIndex int, status types.BucketVersioningStatus) {
		require.NoError(t, restore.PutConfiguration(t.Context(), u.NewS3Client(proxyIndex), versionedBucket, restore.Configuration{Status: status}))
	}
	_, err := u.NewS3Client(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(versionedBucket)})
	require.NoError(t, err)
	seed := rand.Uint64()
	t.Log("seed:", seed)
	var histories []*keyHistory
	for index := range uint64(4) {
		h := &keyHistory{key: fmt.Sprint("tile-", index), random: rand.New(rand.NewPCG(seed, index))}
		require.NoError(t, h.sendChange(t, u.NewS3Client(0)))
		histories = append(histories, h)
	}
	setStatus(0, types.BucketVersioningStatusEnabled)
	u.runVersionedLoad(histories, []int{0, 1, 2}, func() {})

	// A proxy that crashes after the installation is upgraded ahead of its turn.
	u.restartWith(u.current, "proxy-0")
	u.runVersionedLoad(histories, []int{0, 1, 2}, func() {
		for _, name := range u.listNames(clusterfile.RoleControl) {
			u.restartWith(u.current, name)
		}
	})
	for batch := range slices.Chunk(u.listNames(clusterfile.RoleStorage), 4) {
		u.repeatCommand(u.current, append([]string{"node", "ok-to-stop", "--max-unavailable", "4"}, batch...)...)
		u.runVersionedLoad(histories, []int{0, 1, 2}, func() { u.restartWith(u.current, batch...) })
	}
	setStatus(0, types.BucketVersioningStatusSuspended)
	u.runVersionedLoad(histories, []int{0, 2}, func() { u.restartWith(u.current, "proxy-1") })
	setStatus(2, types.BucketVersioningStatusEnabled)

	// The release serves what this build has written so far.
	u.waitForVersion(format.Version4, "a proxy")
	u.installBinary(u.release, u.listAllNames()...)
	u.Restart(u.listAllNames()...)
	u.RunCommand("repair", "status", "--wait")
	u.runVersionedLoad(histories, []int{0, 1, 2}, func() {})
	u.requireNoUnreadableElement()

	upgraded := slices.DeleteFunc(u.listAllNames(), func(name string) bool { return name == "proxy-2" })
	u.installBinary(u.current, upgraded...)
	u.Restart(upgraded...)
	u.RunCommand("repair", "status", "--wait")
	u.runVersionedLoad(histories, []int{0, 1}, func() {
		u.restartWith(u.current, "proxy-2")
		u.waitForVersion(format.Latest)
	})
	requireLatestStoreFormat(t, u.Cluster)
	u.requireReleaseRefusesMember("control-2")
	u.RunCommand("repair", "status", "--wait")
	u.Kill(formatServerNames(0, 4)...)
	for _, h := range histories {
		h.requireVersions(t, u.NewS3Client(2))
	}
}
