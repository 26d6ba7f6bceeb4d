# Runs of each S3 call, before the reservation round

With one request at a time, ecstore's median is below MinIO's in all rows but five: both aborts of an upload, ListBuckets, DeleteBucket and
PutBucketAcl. An abort first agrees with concurrent completions, and a change of a bucket also writes the [catalog's log](../docs/operator/operations.md#control-plane).

## Method

```sh
go run ./internal/proxy/s3/timing ecstore=DIRECTORY minio=DIRECTORY   # each with a cluster.json; -calls REGEXP selects rows
```

The tool sends each request to the clusters in turn, with the AWS SDK for Go and `UNSIGNED-PAYLOAD`. It repeats a call 51
times, or 5 times for listings, large transfers and bucket creation and deletion. It checks the bytes of each download and
the entry count of object and part listings. A GetObject reads a version that was just written; the range reads repeat.

Both clusters ran on one virtual machine with 8 AMD EPYC cores and one ext4 disk, over loopback, with 14 servers and 10+4 coding each.
ecstore was `ecstore dev` with its defaults. MinIO was RELEASE.2025-01-20 with its defaults, which do not sync the rename that publishes a write.

## Results

Milliseconds: the median and range of the medians on three such machines. This MinIO does not implement bucket CORS.

| Call | Input | ecstore | MinIO |
|---|---|---|---|
| PutObject | 16 KiB | 4.6 (3.1-5.0) | 17 (11-17) |
| PutObject, If-Match | 16 KiB | 5.2 (4.3-6.6) | 17 (13-19) |
| GetObject | 16 KiB | 1.0 (1.0-1.2) | 4.6 (4.5-5.5) |
| GetObject, 4 KiB range | 16 KiB | 1.1 (0.9-1.4) | 4.6 (3.6-6.7) |
| HeadObject | 16 KiB | 0.9 (0.9-1.4) | 3.2 (2.7-4.7) |
| GetObjectAttributes | 16 KiB | 1.2 (1.0-1.5) | 3.9 (3.2-4.8) |
| PutObjectTagging | 16 KiB | 3.0 (2.9-3.9) | 24 (18-50) |
| GetObjectTagging | 16 KiB | 1.5 (1.0-2.0) | 4.7 (3.1-6.6) |
| DeleteObjectTagging | 16 KiB | 3.7 (2.5-4.3) | 43 (27-56) |
| PutObjectAcl | 16 KiB | 1.6 (1.1-1.8) | 5.1 (3.3-5.8) |
| GetObjectAcl | 16 KiB | 1.5 (1.0-2.4) | 4.9 (3.1-8.6) |
| CopyObject | 16 KiB | 6.0 (4.2-8.8) | 27 (16-34) |
| CopyObject to itself | 16 KiB | 3.9 (2.5-4.6) | 16 (9.7-18) |
| UploadPart | 16 KiB | 5.3 (3.3-5.4) | 20 (16-24) |
| UploadPartCopy | 16 KiB | 3.9 (3.4-5.9) | 19 (18-30) |
| DeleteObject | 16 KiB | 2.0 (1.8-2.9) | 6.8 (6.4-12) |
| PutObject | 64 MiB | 135 (126-191) | 165 (164-228) |
| PutObject, If-Match | 64 MiB | 128 (122-197) | 161 (156-244) |
| GetObject | 64 MiB | 51 (43-64) | 69 (53-92) |
| GetObject, 4 KiB range | 64 MiB | 1.0 (0.8-1.7) | 5.0 (3.7-7.7) |
| HeadObject | 64 MiB | 0.9 (0.8-1.4) | 3.4 (2.8-4.7) |
| GetObjectAttributes | 64 MiB | 1.1 (1.1-1.4) | 3.5 (3.3-4.3) |
| PutObjectTagging | 64 MiB | 2.6 (2.3-3.6) | 24 (12-97) |
| GetObjectTagging | 64 MiB | 1.1 (0.8-1.5) | 3.3 (2.4-4.9) |
| DeleteObjectTagging | 64 MiB | 2.4 (2.1-3.3) | 14 (10-16) |
| PutObjectAcl | 64 MiB | 1.1 (0.7-1.6) | 3.4 (2.3-4.9) |
| GetObjectAcl | 64 MiB | 1.1 (0.8-1.7) | 3.4 (2.2-5.5) |
| CopyObject | 64 MiB | 136 (128-216) | 179 (163-269) |
| CopyObject to itself | 64 MiB | 2.7 (2.4-4.2) | 29 (22-43) |
| UploadPart | 64 MiB | 121 (110-169) | 160 (151-219) |
| UploadPartCopy | 64 MiB | 136 (122-200) | 173 (168-248) |
| DeleteObject | 64 MiB | 2.2 (1.8-2.9) | 7.5 (5.4-9.2) |
| ListObjects | 10 entries | 1.8 (1.7-3.2) | 8.7 (6.9-13) |
| ListObjectsV2 | 10 entries | 1.8 (1.4-2.8) | 8.3 (6.5-11) |
| ListObjectsV2, prefixes | 10 entries | 1.5 (1.5-3.5) | 46 (36-58) |
| ListObjectVersions | 10 entries | 1.8 (1.8-4.1) | 8.8 (6.9-12) |
| DeleteObjects | 10 entries | 3.0 (3.0-4.8) | 24 (23-36) |
| ListObjects | 1000 entries | 27 (21-45) | 190 (155-285) |
| ListObjectsV2 | 1000 entries | 22 (22-31) | 172 (167-253) |
| ListObjectsV2, prefixes | 1000 entries | 19 (19-26) | 58 (53-70) |
| ListObjectVersions | 1000 entries | 34 (30-45) | 186 (177-243) |
| DeleteObjects | 1000 entries | 125 (113-140) | 2,150 (1,662-2,151) |
| ListParts | 1 × 16 KiB | 1.5 (1.4-2.7) | 6.3 (5.7-12) |
| CompleteMultipartUpload | 1 × 16 KiB | 16 (10-21) | 20 (15-31) |
| AbortMultipartUpload | 1 × 16 KiB | 9.8 (7.3-13) | 5.5 (5.1-9.0) |
| ListParts | 20 × 5.0 MiB | 3.5 (2.1-3.6) | 12 (8.7-17) |
| CompleteMultipartUpload | 20 × 5.0 MiB | 35 (20-37) | 41 (26-43) |
| AbortMultipartUpload | 20 × 5.0 MiB | 21 (16-26) | 7.2 (4.4-8.0) |
| CreateMultipartUpload |  | 4.6 (2.8-5.2) | 6.9 (4.4-7.4) |
| ListMultipartUploads | 10 entries | 1.6 (1.2-2.3) | 1.9 (1.6-2.9) |
| ListBuckets |  | 4.1 (3.8-4.7) | 2.8 (2.2-3.5) |
| CreateBucket |  | 16 (10-19) | 49 (45-54) |
| DeleteBucket |  | 37 (20-42) | 18 (12-20) |
| HeadBucket |  | 0.5 (0.3-0.8) | 1.9 (1.3-3.1) |
| GetBucketLocation |  | 0.6 (0.3-0.8) | 2.4 (1.3-2.7) |
| GetBucketVersioning |  | 0.5 (0.3-0.8) | 2.0 (1.3-2.9) |
| PutBucketAcl |  | 11 (8.1-16) | 2.5 (2.2-3.8) |
| GetBucketAcl |  | 0.5 (0.4-0.9) | 1.7 (1.5-2.9) |
| PutBucketPolicy |  | 12 (8.8-16) | 41 (32-58) |
| GetBucketPolicy |  | 0.4 (0.3-0.9) | 2.0 (1.4-3.3) |
| DeleteBucketPolicy |  | 11 (8.8-17) | 38 (32-55) |
| PutBucketLifecycleConfiguration |  | 19 (16-26) | 43 (38-60) |
| GetBucketLifecycleConfiguration |  | 0.7 (0.6-0.9) | 2.6 (2.0-2.9) |
| DeleteBucketLifecycle |  | 11 (9.5-16) | 40 (37-57) |
| PutBucketCors |  | 10 (9.9-14) | fails |
| GetBucketCors |  | 0.4 (0.3-0.4) | fails |
| DeleteBucketCors |  | 7.5 (7.1-15) | fails |

## Conditional PUT

```sh
ecstore bench --cluster DIRECTORY --workload tiles --duration 4s --clients 1 --keys 200 --size 16KiB --mix put=1,put-if=1
ecstore bench --cluster DIRECTORY --workload tiles --duration 4s --clients 8 --keys 1 --size 16KiB --mix put-if=1   # and put=1
```

Milliseconds, as the range of three runs with `ecstore dev` on 16 AMD EPYC cores of a busy machine with one disk. The HEAD before a conditional PUT is not included.

| Load | PUT p50 | Conditional p50 | Ratio | PUT p99 | Conditional p99 |
|---|---|---|---|---|---|
| 16 KiB, one client | 3.3 to 3.4 | 5.1 to 7.3 | 1.5 to 2.2 | 5.9 to 9.5 | 8.7 to 16 |
| 2 MB, one client | 9.0 to 9.9 | 11 to 13 | 1.2 to 1.3 | 14 to 17 | 18 to 22 |
| 16 MiB, one client | 35 to 37 | 39 to 43 | 1.1 to 1.2 | 53 to 67 | 54 to 62 |
| 16 KiB, 8 clients on one key | 6.8 to 16 | 8.6 to 13 | 0.8 to 1.3 | 14 to 27 | 38 to 61 |

In the last row 77 to 112 swaps a second succeed, and the other 84% get 412. None gets 503.

## Listing at scale

| Cluster | Keys | Page of 1,000 | Time |
|---|---|---|---|
| 14 servers on 7 machines with 6 cores each, timed with `curl` | 10,000 | Keys | 33 to 40 ms |
| The same | 10 million | Keys | 42 to 53 ms |

CPU time per page of 1,000 entries, on the proxy and all servers, in three runs with everything in one process:

| Servers | Keys in the bucket | Keys, ms | Common prefixes, ms |
|---|---|---|---|
| 140 | 60,000 | 82 to 96 | 167 to 183 |
| 140, in hosts of 10 disks | 60,000 | 57 to 69 | 100 to 124 |
| 600 | 200,000 | 143 to 194 | 396 to 524 |
| 600, in hosts of 10 disks | 200,000 | 102 to 117 | 348 to 591 |

```sh
go test ./internal/proxy/listing -run '^$' -bench Page -benchtime 20x -nodes 600 -disks-per-host 10 -partitions 4096 -keys 200000 -deleted 0
```
