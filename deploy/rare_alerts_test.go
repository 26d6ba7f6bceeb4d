package deploy_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/storage/engine"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
	"ecstore/internal/tools/feedclient"
)

const partitionCount, objectContent = 4, "content of tile."

// lowerThresholds replaces the counts and ages that a test cannot reach. It keeps the ranges, so that no alert ends before the test has seen it.
var lowerThresholds = strings.NewReplacer("tombstones > 100000", "tombstones > 10", "durable_seconds > 86400", "durable_seconds > 1", "age_seconds > 2 * 86400", "age_seconds > 1").Replace

// TestRareAlerts fires the alerts that TestDashboardAndAlerts and TestFeedAlerts do not.
func TestRareAlerts(t *testing.T) {
	t.Parallel()
	program := findProgram(t, "prometheus")
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", fmt.Sprint(partitionCount)}})
	client, bucket := cluster.NewS3Client(0), aws.String("tiles")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("layer"), Body: strings.NewReader(strings.Repeat(objectContent, 1<<16))})
	require.NoError(t, err)
	var servers []string
	for _, process := range cluster.FilterByRole("storage") {
		servers = append(servers, process.ID)
	}
	cluster.Terminate("proxy-1")
	proxy := cluster.GetProcess("proxy-1")
	proxy.Argv = append(proxy.Argv, writeExpiringCertificate(t)...)
	cluster.Restart("proxy-1")

	t.Log("a gap precedes the first scrape, as it does when the proxies start after a long outage")
	feed, err := feedclient.Open(cluster.Endpoints[0]+"/tiles", cluster.Region, aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey})
	require.NoError(t, err)
	require.NoError(t, feed.Enable(t.Context(), 0))
	start, err := feed.ReadPage(t.Context(), feedapi.CursorNow, "", 0)
	require.NoError(t, err)
	cluster.Terminate(servers...)
	for _, name := range servers {
		changeStore(t, cluster.GetProcess(name).DataDirectory, recordReclaim)
	}
	cluster.Restart(servers...)
	cluster.WaitUntil("the cursor has expired", func() bool {
		_, err := feed.ReadPage(t.Context(), start.Cursor, "", 0)
		return feedclient.HasCode(err, s3err.CursorExpired)
	})
	prometheus := startPrometheus(t, program, cluster, lowerThresholds)
	prometheus.waitForAlerts("FeedGap", "CertificateExpiring")
	prometheus.waitForResult(`count(ecstore_repair_damaged_fragments_total) == 14 and absent(ALERTS{alertname=~"Ecstore(CorruptFragments|ExpiryStalled|TombstonesRetained|ControlPlaneAlarm)"})`)

	t.Log("tombstones, a lifecycle rule and a damaged fragment")
	cluster.RunCommand("repair", "status", "--wait")
	for index := range 20 {
		cluster.WaitUntil("a deletion succeeds", func() bool {
			_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new(fmt.Sprint(index))})
			return err == nil
		})
	}
	cluster.WaitUntil("the rule is stored", func() bool {
		_, err := client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{
			Rules: []types.LifecycleRule{{Status: types.ExpirationStatusEnabled, Filter: new(types.LifecycleRuleFilter), Expiration: &types.LifecycleExpiration{Days: new(int32(1))}}},
		}})
		return err == nil
	})
	damageFragment(t, cluster, servers)
	cluster.RunCommand("scrub")
	prometheus.waitForAlerts("TombstonesRetained", "ExpiryStalled", "CorruptFragments")
	prometheus.waitForResult(`increase(ecstore_repair_damaged_fragments_total[1h]) > 0`)

	t.Log("without five servers, an empty one cannot catch up, and one at its key limit cannot collect a fragment")
	cluster.Kill(servers[:6]...)
	require.NoError(t, os.RemoveAll(cluster.GetProcess(servers[5]).DataDirectory))
	cluster.Terminate(servers[6])
	limited := cluster.GetProcess(servers[6])
	limited.Argv = append(limited.Argv, "--max-keys=1")
	changeStore(t, limited.DataDirectory, landFragment)
	cluster.Restart(servers[5:7]...)
	prometheus.waitForAlerts("CatchUpStalled", "DiskAlmostFull", "OldNonDurableFragments")

	t.Log("etcd reports corruption")
	raiseCorruptionAlarm(t, cluster)
	prometheus.waitForAlerts("ControlPlaneAlarm")
}

// writeExpiringCertificate returns the flags of a proxy whose certificate is valid for a day.
func writeExpiringCertificate(t *testing.T) (flags []string) {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	for flag, block := range map[string]*pem.Block{"--tls-certificate": {Type: "CERTIFICATE", Bytes: certificate}, "--tls-key": {Type: "PRIVATE KEY", Bytes: encodedKey}} {
		path := filepath.Join(t.TempDir(), "tls.pem")
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
		flags = append(flags, flag, path)
	}
	return flags
}

// changeStore waits for the change that submit makes in the store of a stopped server.
func changeStore(t *testing.T, dataDirectory string, submit func(*engine.Store, engine.Completion) error) {
	store, err := engine.Open(engine.Options{Directory: filepath.Join(dataDirectory, "store")})
	require.NoError(t, err)
	waiter := engine.NewWaiter()
	require.NoError(t, waiter.Wait(submit(store, waiter)))
	require.NoError(t, store.Close())
}

// recordReclaim makes a server report that it has reclaimed a tombstone of partition 0, which takes a running one over an hour.
func recordReclaim(store *engine.Store, completion engine.Completion) error {
	const recordName = "partition/0"
	record := store.GetRecord(recordName)
	reader := wire.NewReader(record[1:])
	partition := reader.ReadPartition()
	partition.Reclaimed = protocol.NewDataTimestamp(1)
	return errors.Join(reader.Finish(), store.PutRecord(recordName, wire.AppendPartition([]byte{record[0]}, partition), completion))
}

// landFragment leaves a fragment as a proxy does that crashes before its commit.
func landFragment(store *engine.Store, completion engine.Completion) error {
	const key = "tiles/unfinished"
	land := &protocol.Mutation{Kind: protocol.MutationLand, Fragment: protocol.Fragment{Version: protocol.VersionID{1}, Size: int64(len(objectContent))}}
	return store.Submit(key, protocol.PartitionID(object.GetPartitionIndex(key, partitionCount)), land, &protocol.Upload{Data: []byte(objectContent)}, completion)
}

// damageFragment inverts one byte of a data fragment with objectContent, in each segment of its server, because compaction may have copied it.
func damageFragment(t *testing.T, cluster *devclustertest.Cluster, servers []string) {
	for _, name := range servers {
		paths, err := filepath.Glob(filepath.Join(cluster.GetProcess(name).DataDirectory, "store", "segments", "*"))
		require.NoError(t, err)
		isDamaged := false
		for _, path := range paths {
			if offset := bytes.Index(readFile(t, path), []byte(objectContent)); offset >= 0 {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				require.NoError(t, err)
				defer file.Close()
				_, err = file.WriteAt([]byte{^objectContent[0]}, int64(offset))
				require.NoError(t, err)
				isDamaged = true
			}
		}
		if isDamaged {
			return
		}
	}
	require.FailNow(t, "no segment has a data fragment")
}

func raiseCorruptionAlarm(t *testing.T, cluster *devclustertest.Cluster) {
	config, err := devcluster.ReadConfig(cluster.Directory)
	require.NoError(t, err)
	credentials, err := security.LoadCredentials(config.GetSecretFile())
	require.NoError(t, err)
	connection, err := operator.New(control.Access{Endpoints: config.GetControlEndpoints(), TLS: credentials.NewClientTLSConfig(), Credentials: credentials})
	require.NoError(t, err)
	defer connection.Close()
	request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_CORRUPT}
	_, err = etcdserverpb.NewMaintenanceClient(connection.Etcd.ActiveConnection()).Alarm(t.Context(), request)
	require.NoError(t, err)
}
