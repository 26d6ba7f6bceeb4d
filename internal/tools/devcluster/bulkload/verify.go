package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// sample selects the objects that verify reads.
type sample struct {
	objectCount, size, clientCount int
	seed                           uint64
}

func newVerifyCommand(objectCount *int) *cobra.Command {
	var endpoint string
	var s sample
	var overwrites bool
	command := &cobra.Command{
		Use: "verify", Short: "Read random objects with the key in $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, and compare them", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client := s3.New(s3.Options{
				BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
				Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
					return aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}, nil
				}),
				ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
			})
			start := time.Now()
			s.objectCount = *objectCount
			if err := s.verify(command.Context(), client, overwrites); err != nil {
				return err
			}
			command.Printf("verified %d objects in %.1f s\n", s.size, time.Since(start).Seconds())
			return nil
		},
	}
	command.Flags().StringVar(&endpoint, "endpoint", "http://127.0.0.1:9000", "URL of a proxy")
	command.Flags().IntVar(&s.size, "sample", 10_000, "number of objects to read")
	command.Flags().IntVar(&s.clientCount, "clients", 32, "number of concurrent requests")
	command.Flags().Uint64Var(&s.seed, "seed", 1, "seed of the sample")
	command.Flags().BoolVar(&overwrites, "overwrite", false, "write a new version of each object, with the same bytes, before reading it")
	return command
}

func (s *sample) verify(ctx context.Context, client *s3.Client, overwrites bool) error {
	if min(s.objectCount, s.size, s.clientCount) < 1 {
		return fmt.Errorf("--objects=%d, --sample=%d and --clients=%d must be positive", s.objectCount, s.size, s.clientCount)
	}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(s.clientCount)
	random := rand.New(rand.NewPCG(s.seed, 0))
	for count := 0; count < s.size && ctx.Err() == nil; count++ {
		index := random.IntN(s.objectCount)
		requests.Go(func() error {
			if err := verifyObject(ctx, client, index, overwrites); err != nil {
				return fmt.Errorf("key=%q: %w", formatObjectKey(index), err)
			}
			return nil
		})
	}
	return requests.Wait()
}

func verifyObject(ctx context.Context, client *s3.Client, index int, overwrites bool) error {
	bucket, key := new(bucketName), new(formatObjectKey(index))
	_, expected := generateObject(index)
	if overwrites {
		if _, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(expected)}); err != nil {
			return err
		}
	}
	response, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if etag := aws.ToString(response.ETag); !bytes.Equal(actual, expected) || etag != fmt.Sprintf(`"%x"`, md5.Sum(expected)) {
		return fmt.Errorf("body=%x and etag=%s do not match expected=%x", actual, etag, expected)
	}
	return nil
}
