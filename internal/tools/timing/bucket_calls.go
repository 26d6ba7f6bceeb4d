package main

import (
	"fmt"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const policyFormat = `{"Version": "2012-10-17", "Statement": [
	{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s/public/*"}]}`

// listBucketCalls returns the calls whose input has no size. Each Get follows its Put.
func listBucketCalls() []call {
	cors := &types.CORSConfiguration{CORSRules: []types.CORSRule{{AllowedMethods: []string{"GET"}, AllowedOrigins: []string{"*"}}}}
	return []call{
		{"CreateMultipartUpload", "", false, func(t *target) func() error {
			return bindInput(t.CreateMultipartUpload, &s3.CreateMultipartUploadInput{Bucket: t.bucket, Key: generateName()})
		}},
		{"ListMultipartUploads", "10 entries", false, func(t *target) func() error {
			key := t.createUpload(0, 0).key
			return bindInput(t.ListMultipartUploads, &s3.ListMultipartUploadsInput{Bucket: t.bucket, Prefix: key, MaxUploads: aws.Int32(10)})
		}},
		{"ListBuckets", "", false, func(t *target) func() error { return bindInput(t.ListBuckets, &s3.ListBucketsInput{}) }},
		{"CreateBucket", "", true, func(t *target) func() error {
			return bindInput(t.CreateBucket, &s3.CreateBucketInput{Bucket: generateName()})
		}},
		{"DeleteBucket", "", true, func(t *target) func() error {
			name := generateName()
			requireValue(t.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: name}))
			return bindInput(t.DeleteBucket, &s3.DeleteBucketInput{Bucket: name})
		}},
		{"HeadBucket", "", false, func(t *target) func() error {
			return bindInput(t.HeadBucket, &s3.HeadBucketInput{Bucket: t.bucket})
		}},
		{"GetBucketLocation", "", false, func(t *target) func() error {
			return bindInput(t.GetBucketLocation, &s3.GetBucketLocationInput{Bucket: t.bucket})
		}},
		{"GetBucketVersioning", "", false, func(t *target) func() error {
			return bindInput(t.GetBucketVersioning, &s3.GetBucketVersioningInput{Bucket: t.bucket})
		}},
		{"PutBucketAcl", "", false, func(t *target) func() error {
			return bindInput(t.PutBucketAcl, &s3.PutBucketAclInput{Bucket: t.bucket, ACL: types.BucketCannedACLPrivate})
		}},
		{"GetBucketAcl", "", false, func(t *target) func() error {
			return bindInput(t.GetBucketAcl, &s3.GetBucketAclInput{Bucket: t.bucket})
		}},
		{"PutBucketPolicy", "", false, func(t *target) func() error {
			return bindInput(t.PutBucketPolicy, &s3.PutBucketPolicyInput{Bucket: t.bucket, Policy: aws.String(fmt.Sprintf(policyFormat, *t.bucket))})
		}},
		{"GetBucketPolicy", "", false, func(t *target) func() error {
			return bindInput(t.GetBucketPolicy, &s3.GetBucketPolicyInput{Bucket: t.bucket})
		}},
		{"DeleteBucketPolicy", "", false, func(t *target) func() error {
			return bindInput(t.DeleteBucketPolicy, &s3.DeleteBucketPolicyInput{Bucket: t.bucket})
		}},
		{"PutBucketLifecycleConfiguration", "", false, func(t *target) func() error {
			rule := types.LifecycleRule{Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("scratch/")}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(7)}}
			return bindInput(t.PutBucketLifecycleConfiguration, &s3.PutBucketLifecycleConfigurationInput{
				Bucket: t.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}}})
		}},
		{"GetBucketLifecycleConfiguration", "", false, func(t *target) func() error {
			return bindInput(t.GetBucketLifecycleConfiguration, &s3.GetBucketLifecycleConfigurationInput{Bucket: t.bucket})
		}},
		{"DeleteBucketLifecycle", "", false, func(t *target) func() error {
			return bindInput(t.DeleteBucketLifecycle, &s3.DeleteBucketLifecycleInput{Bucket: t.bucket})
		}},
		{"PutBucketCors", "", false, func(t *target) func() error {
			return bindInput(t.PutBucketCors, &s3.PutBucketCorsInput{Bucket: t.bucket, CORSConfiguration: cors})
		}},
		{"GetBucketCors", "", false, func(t *target) func() error {
			return bindInput(t.GetBucketCors, &s3.GetBucketCorsInput{Bucket: t.bucket})
		}},
		{"DeleteBucketCors", "", false, func(t *target) func() error {
			return bindInput(t.DeleteBucketCors, &s3.DeleteBucketCorsInput{Bucket: t.bucket})
		}},
	}
}
