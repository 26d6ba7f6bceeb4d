package demo

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"ecstore/internal/tools/clusterfile"
)

const (
	bucketName     = "tiles"
	requestTimeout = 30 * time.Second

	publicPolicy = `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::` + bucketName + `/*"}]}`
	corsFormat = `<CORSConfiguration><CORSRule>
		<AllowedOrigin>http://%s</AllowedOrigin><AllowedOrigin>http://%s</AllowedOrigin><AllowedMethod>GET</AllowedMethod>
		<ExposeHeader>` + digestHeader + `</ExposeHeader><ExposeHeader>` + frameHeader + `</ExposeHeader>
		</CORSRule></CORSConfiguration>`
)

// bucketClient sends signed PUT requests to the proxies in turn, and never retries. It uses only
// the SDK's signer, which keeps the SDK's large S3 client out of the binary.
type bucketClient struct {
	cluster      *clusterfile.Cluster
	httpClient   *http.Client
	signer       *v4.Signer
	requestCount atomic.Uint64
}

func newBucketClient(cluster *clusterfile.Cluster) *bucketClient {
	transport := &http.Transport{MaxIdleConnsPerHost: 2 * uploadConcurrency}
	return &bucketClient{cluster: cluster, httpClient: &http.Client{Transport: transport, Timeout: requestTimeout}, signer: v4.NewSigner()}
}

// createPublicBucket creates the bucket, which pages from pageHosts can read without credentials.
func (c *bucketClient) createPublicBucket(ctx context.Context, pageHosts [2]string) error {
	for _, step := range [][2]string{{"", ""}, {"?policy", publicPolicy}, {"?cors", fmt.Sprintf(corsFormat, pageHosts[0], pageHosts[1])}} {
		if err := c.sendPut(ctx, step[0], nil, []byte(step[1])); err != nil {
			return err
		}
	}
	return nil
}

// sendPut sends body to the bucket's URL followed by target, which must need no escaping.
func (c *bucketClient) sendPut(ctx context.Context, target string, header http.Header, body []byte) error {
	endpoint := c.cluster.Endpoints[c.requestCount.Add(1)%uint64(len(c.cluster.Endpoints))]
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, endpoint+"/"+bucketName+"/"+target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	maps.Copy(request.Header, header)
	digest := computeDigest(body)
	request.Header.Set("X-Amz-Content-Sha256", digest)
	credentials := aws.Credentials{AccessKeyID: c.cluster.AccessKey, SecretAccessKey: c.cluster.SecretKey}
	if err := c.signer.SignHTTP(ctx, credentials, request, digest, "s3", c.cluster.Region, time.Now()); err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("PUT %s returned %s: %s", request.URL, response.Status, message)
	}
	return err
}

func computeDigest(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}
