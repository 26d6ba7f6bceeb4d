package e2e

import (
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
)

func TestProxyWithoutTheControlPlaneHonorsDeletionsAndRevocations(t *testing.T) {
	h, ctx := startHarness(t), t.Context()
	var key catalog.AccessKey
	require.NoError(t, json.Unmarshal([]byte(h.RunCommand("key", "create", "--json")), &key))
	_, err := h.clients[0].PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: aws.String(bucket), Policy: aws.String(
		`{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::tiles/*"}]}`)})
	require.NoError(t, err)
	_, err = h.clients[0].CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String("deleted")})
	require.NoError(t, err)
	_, err = h.clients[1].HeadBucket(ctx, &s3.HeadBucketInput{Bucket: aws.String("deleted")})
	require.NoError(t, err)

	// The proxy restarts from a current cache, with a control address that never answers.
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	h.Kill("proxy-1")
	h.Restart("proxy-1")
	h.Kill("proxy-1")
	arguments := h.GetProcess("proxy-1").Argv
	arguments[slices.Index(arguments, "--control")+1] = silent.Addr().String()
	h.Restart("proxy-1")

	isReadableAnonymously := func() bool {
		response, err := http.Get(h.Endpoints[1] + "/tiles/a")
		return err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusForbidden
	}
	isKeyAccepted := func() bool {
		_, err := h.NewS3ClientWithKey(1, key.ID, key.Secret, func(options *s3.Options) { options.RetryMaxAttempts = 1 }).
			HeadBucket(ctx, &s3.HeadBucketInput{Bucket: aws.String(bucket)})
		return err == nil
	}
	require.NoError(t, h.tryPut(1, "a", []byte("data")))
	require.True(t, isReadableAnonymously())
	require.True(t, isKeyAccepted())

	h.RunCommand("key", "revoke", key.ID)
	_, err = h.clients[0].DeleteBucketPolicy(ctx, &s3.DeleteBucketPolicyInput{Bucket: aws.String(bucket)})
	require.NoError(t, err)
	_, err = h.clients[0].DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: aws.String("deleted")})
	require.NoError(t, err)
	_, err = h.clients[1].PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String("deleted"), Key: aws.String("a"), Body: strings.NewReader("data")})
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode(err))
	require.Eventually(t, func() bool { return !isReadableAnonymously() && !isKeyAccepted() }, waitTimeout, 100*time.Millisecond)
	require.Eventually(t, func() bool {
		_, err := h.clients[1].HeadBucket(ctx, &s3.HeadBucketInput{Bucket: aws.String("deleted")})
		return getStatusCode(err) == http.StatusServiceUnavailable
	}, waitTimeout, 100*time.Millisecond)

	require.NoError(t, h.tryPut(1, "a", []byte("new data")))
	h.requireObject("a", []byte("new data"), "")
}
