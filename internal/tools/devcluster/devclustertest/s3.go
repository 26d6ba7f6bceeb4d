package devclustertest

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// NewS3Client returns a client of one proxy that signs with Cluster.AccessKey and never retries.
func (c *Cluster) NewS3Client(proxyIndex int, options ...func(*s3.Options)) *s3.Client {
	return c.NewS3ClientWithKey(proxyIndex, c.AccessKey, c.SecretKey, options...)
}

// NewS3ClientWithKey is NewS3Client with another access key.
func (c *Cluster) NewS3ClientWithKey(proxyIndex int, id, secret string, options ...func(*s3.Options)) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: aws.String(c.Endpoints[proxyIndex]),
		Region:       c.Region,
		UsePathStyle: true,
		Retryer:      aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: id, SecretAccessKey: secret}, nil
		}),
	}, options...)
}
