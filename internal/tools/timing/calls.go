package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/dustin/go-humanize"
)

// sdkMethod is a method value of s3.Client.
type sdkMethod[Input, Output any] = func(context.Context, *Input, ...func(*s3.Options)) (*Output, error)

func bindInput[Input, Output any](method sdkMethod[Input, Output], input *Input) func() error {
	return func() error {
		_, err := method(ctx, input)
		return err
	}
}

// bindListing is bindInput for a call whose result must have expectedCount entries.
func bindListing[Input, Output any](method sdkMethod[Input, Output], input *Input, expectedCount int, countEntries func(*Output) int) func() error {
	return func() error {
		output, err := method(ctx, input)
		if err == nil && countEntries(output) != expectedCount {
			err = fmt.Errorf("the result has %d entries, expected %d", countEntries(output), expectedCount)
		}
		return err
	}
}

func listCalls() []call {
	return slices.Concat(listObjectCalls(smallSize), listObjectCalls(largeSize), listPageCalls(10), listPageCalls(pageSize),
		listUploadCalls(1, smallSize), listUploadCalls(20, partSize), listBucketCalls())
}

func listObjectCalls(size int) []call {
	input, key, scratchKey, isLarge := humanize.IBytes(uint64(size)), formatSourceKey(size), aws.String("scratch"), size == largeSize
	formatSource := func(t *target) *string { return aws.String(*t.bucket + "/" + *key) }
	tagging := &types.Tagging{TagSet: []types.Tag{{Key: aws.String("render"), Value: aws.String("7")}}}
	return []call{
		{"PutObject", input, isLarge, func(t *target) func() error { return bindInput(t.PutObject, t.newPut(scratchKey, size)) }},
		{"PutObject, If-Match", input, isLarge, func(t *target) func() error {
			request := t.newPut(scratchKey, size)
			request.IfMatch = requireValue(t.PutObject(ctx, t.newPut(scratchKey, size))).ETag
			return bindInput(t.PutObject, request)
		}},
		{"GetObject", input, isLarge, func(t *target) func() error {
			t.putObject(scratchKey, size)
			return func() error {
				return t.checkDownload(&s3.GetObjectInput{Bucket: t.bucket, Key: scratchKey}, content[:size])
			}
		}},
		{"GetObject, 4 KiB range", input, false, func(t *target) func() error {
			request := &s3.GetObjectInput{Bucket: t.bucket, Key: key, Range: aws.String(fmt.Sprintf("bytes=%d-%d", size/2, size/2+4095))}
			return func() error { return t.checkDownload(request, content[size/2:][:4096]) }
		}},
		{"HeadObject", input, false, func(t *target) func() error {
			return bindInput(t.HeadObject, &s3.HeadObjectInput{Bucket: t.bucket, Key: key})
		}},
		{"GetObjectAttributes", input, false, func(t *target) func() error {
			return bindInput(t.GetObjectAttributes, &s3.GetObjectAttributesInput{Bucket: t.bucket, Key: key, ObjectAttributes: types.ObjectAttributes("").Values()})
		}},
		{"PutObjectTagging", input, false, func(t *target) func() error {
			return bindInput(t.PutObjectTagging, &s3.PutObjectTaggingInput{Bucket: t.bucket, Key: key, Tagging: tagging})
		}},
		{"GetObjectTagging", input, false, func(t *target) func() error {
			return bindInput(t.GetObjectTagging, &s3.GetObjectTaggingInput{Bucket: t.bucket, Key: key})
		}},
		{"DeleteObjectTagging", input, false, func(t *target) func() error {
			return bindInput(t.DeleteObjectTagging, &s3.DeleteObjectTaggingInput{Bucket: t.bucket, Key: key})
		}},
		{"PutObjectAcl", input, false, func(t *target) func() error {
			return bindInput(t.PutObjectAcl, &s3.PutObjectAclInput{Bucket: t.bucket, Key: key, ACL: types.ObjectCannedACLPrivate})
		}},
		{"GetObjectAcl", input, false, func(t *target) func() error {
			return bindInput(t.GetObjectAcl, &s3.GetObjectAclInput{Bucket: t.bucket, Key: key})
		}},
		{"CopyObject", input, isLarge, func(t *target) func() error {
			return bindInput(t.CopyObject, &s3.CopyObjectInput{Bucket: t.bucket, Key: scratchKey, CopySource: formatSource(t)})
		}},
		{"CopyObject to itself", input, false, func(t *target) func() error {
			return bindInput(t.CopyObject, &s3.CopyObjectInput{Bucket: t.bucket, Key: key, CopySource: formatSource(t), MetadataDirective: types.MetadataDirectiveReplace})
		}},
		{"UploadPart", input, isLarge, func(t *target) func() error { return bindInput(t.UploadPart, t.newPart(t.createUpload(0, 0), 1, size)) }},
		{"UploadPartCopy", input, isLarge, func(t *target) func() error {
			u := t.createUpload(0, 0)
			return bindInput(t.UploadPartCopy, &s3.UploadPartCopyInput{Bucket: t.bucket, Key: u.key, UploadId: u.id, PartNumber: aws.Int32(1), CopySource: formatSource(t)})
		}},
		{"DeleteObject", input, isLarge, func(t *target) func() error {
			return bindInput(t.DeleteObject, &s3.DeleteObjectInput{Bucket: t.bucket, Key: t.putObject(scratchKey, size)})
		}},
	}
}

func listPageCalls(count int) []call {
	input, prefix, limit, isLarge := fmt.Sprint(count, " entries"), aws.String("tiles/"), aws.Int32(int32(count)), count == pageSize
	return []call{
		{"ListObjects", input, true, func(t *target) func() error {
			return bindListing(t.ListObjects, &s3.ListObjectsInput{Bucket: t.bucket, Prefix: prefix, MaxKeys: limit}, count,
				func(output *s3.ListObjectsOutput) int { return len(output.Contents) })
		}},
		{"ListObjectsV2", input, true, func(t *target) func() error {
			return bindListing(t.ListObjectsV2, &s3.ListObjectsV2Input{Bucket: t.bucket, Prefix: prefix, MaxKeys: limit}, count,
				func(output *s3.ListObjectsV2Output) int { return len(output.Contents) })
		}},
		{"ListObjectsV2, prefixes", input, true, func(t *target) func() error {
			return bindListing(t.ListObjectsV2, &s3.ListObjectsV2Input{Bucket: t.bucket, Prefix: prefix, MaxKeys: limit, Delimiter: aws.String("/")}, count,
				func(output *s3.ListObjectsV2Output) int { return len(output.CommonPrefixes) })
		}},
		{"ListObjectVersions", input, true, func(t *target) func() error {
			return bindListing(t.ListObjectVersions, &s3.ListObjectVersionsInput{Bucket: t.bucket, Prefix: prefix, MaxKeys: limit}, count,
				func(output *s3.ListObjectVersionsOutput) int { return len(output.Versions) })
		}},
		{"DeleteObjects", input, isLarge, func(t *target) func() error {
			request := &s3.DeleteObjectsInput{Bucket: t.bucket, Delete: &types.Delete{Objects: t.putObjects("deleted/", count)}}
			return bindListing(t.DeleteObjects, request, count, func(output *s3.DeleteObjectsOutput) int { return len(output.Deleted) })
		}},
	}
}

func listUploadCalls(partCount, size int) []call {
	input, isLarge := fmt.Sprint(partCount, " × ", humanize.IBytes(uint64(size))), size == partSize
	return []call{
		{"ListParts", input, isLarge, func(t *target) func() error {
			u := t.createUpload(partCount, size)
			return bindListing(t.ListParts, &s3.ListPartsInput{Bucket: t.bucket, Key: u.key, UploadId: u.id}, partCount,
				func(output *s3.ListPartsOutput) int { return len(output.Parts) })
		}},
		{"CompleteMultipartUpload", input, isLarge, func(t *target) func() error {
			u := t.createUpload(partCount, size)
			return bindInput(t.CompleteMultipartUpload, &s3.CompleteMultipartUploadInput{
				Bucket: t.bucket, Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
			})
		}},
		{"AbortMultipartUpload", input, isLarge, func(t *target) func() error {
			u := t.createUpload(partCount, size)
			return bindInput(t.AbortMultipartUpload, &s3.AbortMultipartUploadInput{Bucket: t.bucket, Key: u.key, UploadId: u.id})
		}},
	}
}
