package main

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	smallSize = 16 << 10
	partSize  = 5 << 20
	largeSize = 64 << 20
	pageSize  = 1000
)

// content is the start of every object, and received is the buffer of every download.
var content, received = generateContent(), make([]byte, largeSize)

func generateContent() []byte {
	data := make([]byte, largeSize)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// formatSourceKey returns the key of the object with size that populateBucket writes.
func formatSourceKey(size int) *string { return aws.String(fmt.Sprint("source-", size)) }

func (t *target) populateBucket() {
	t.putObject(formatSourceKey(smallSize), smallSize)
	t.putObject(formatSourceKey(largeSize), largeSize)
	t.putObjects("tiles/", pageSize)
}

func (t *target) newPut(key *string, size int) *s3.PutObjectInput {
	return &s3.PutObjectInput{Bucket: t.bucket, Key: key, Body: bytes.NewReader(content[:size])}
}

func (t *target) putObject(key *string, size int) *string {
	requireValue(t.PutObject(ctx, t.newPut(key, size)))
	return key
}

// putObjects writes count small objects, each under a common prefix of its own.
func (t *target) putObjects(prefix string, count int) []types.ObjectIdentifier {
	const writerCount = 16
	objects := make([]types.ObjectIdentifier, count)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := writer; index < count; index += writerCount {
				objects[index].Key = t.putObject(aws.String(fmt.Sprintf("%s%04d/tile", prefix, index)), smallSize)
			}
		})
	}
	writers.Wait()
	return objects
}

// upload is a multipart upload to the key "multipart".
type upload struct {
	key, id *string
	parts   []types.CompletedPart
}

func (t *target) createUpload(partCount, size int) upload {
	u := upload{key: aws.String("multipart")}
	u.id = requireValue(t.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: t.bucket, Key: u.key})).UploadId
	for index := range partCount {
		input := t.newPart(u, index+1, size)
		u.parts = append(u.parts, types.CompletedPart{PartNumber: input.PartNumber, ETag: requireValue(t.UploadPart(ctx, input)).ETag})
	}
	return u
}

func (t *target) newPart(u upload, number, size int) *s3.UploadPartInput {
	return &s3.UploadPartInput{Bucket: t.bucket, Key: u.key, UploadId: u.id, PartNumber: aws.Int32(int32(number)), Body: bytes.NewReader(content[:size])}
}

// checkDownload fails unless the response has the bytes of expected.
func (t *target) checkDownload(input *s3.GetObjectInput, expected []byte) error {
	output, err := t.GetObject(ctx, input)
	if err != nil {
		return err
	}
	defer output.Body.Close()
	actual := received[:aws.ToInt64(output.ContentLength)]
	if _, err := io.ReadFull(output.Body, actual); err != nil {
		return err
	}
	if !bytes.Equal(expected, actual) {
		return fmt.Errorf("the %d bytes of key %s differ from the expected %d", len(actual), *input.Key, len(expected))
	}
	return nil
}
