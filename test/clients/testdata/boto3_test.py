"""Tests of a running cluster with boto3. boto3_test.go sets the environment and creates the bucket."""

import base64
import gzip
import hashlib
import io
import os
import random
import ssl
import unittest
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = os.environ["TEST_BUCKET"]
USES_TLS = os.environ["AWS_ENDPOINT_URL"].startswith("https:")
MIB = 1 << 20


def create_client(key_variable: str) -> Any:
    """Return a client that signs with the ID:SECRET in the environment variable key_variable."""
    key_id, secret = os.environ[key_variable].split(":")
    return boto3.client("s3", aws_access_key_id=key_id, aws_secret_access_key=secret)


def generate_bytes(size: int) -> bytes:
    return random.Random(size).randbytes(size)


def send_request(url: str, method: str = "GET", body: bytes | None = None) -> tuple[int, bytes]:
    """Return the status and the body of the response to a request without an Authorization header."""
    context = ssl.create_default_context(cafile=os.environ["AWS_CA_BUNDLE"])
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, body, method=method), context=context)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read()


class Boto3Test(unittest.TestCase):
    def setUp(self) -> None:
        self.client = boto3.client("s3")
        self.key = self.id()
        self.target = {"Bucket": BUCKET, "Key": self.key}

    def read_object(self, **arguments: Any) -> bytes:
        return self.client.get_object(**self.target | arguments)["Body"].read()

    @contextmanager
    def assert_error(self, expected_code: str) -> Iterator[None]:
        with self.assertRaises(ClientError) as caught:
            yield
        self.assertEqual(expected_code, caught.exception.response["Error"]["Code"])

    def test_checksum_algorithms_round_trip(self) -> None:
        payload_hashes: list[bytes] = []
        self.client.meta.events.register(
            "before-send.s3.PutObject", lambda request, **_: payload_hashes.append(request.headers["X-Amz-Content-SHA256"])
        )
        for algorithm in "CRC32", "SHA1", "SHA256":
            for size in 0, 1, 65_536, 3 * MIB + 1:
                with self.subTest(algorithm=algorithm, size=size):
                    body = generate_bytes(size)
                    stored = self.client.put_object(**self.target, Body=body, ChecksumAlgorithm=algorithm)
                    self.assertEqual(USES_TLS, payload_hashes[-1] == b"STREAMING-UNSIGNED-PAYLOAD-TRAILER")
                    self.assertEqual(f'"{hashlib.md5(body).hexdigest()}"', stored["ETag"])
                    # boto3 verifies the returned checksum while it reads the body.
                    response = self.client.get_object(**self.target, ChecksumMode="ENABLED")
                    self.assertEqual(stored["Checksum" + algorithm], response["Checksum" + algorithm])
                    self.assertTrue(body == response["Body"].read())

    def test_incorrect_checksum_keeps_previous_version(self) -> None:
        self.client.put_object(**self.target, Body=b"previous")
        with self.assert_error("BadDigest"):
            self.client.put_object(**self.target, Body=b"next", ChecksumCRC32="AAAAAQ==")
        self.assertEqual(b"previous", self.read_object())

    def test_headers_ranges_and_conditions(self) -> None:
        body = gzip.compress(generate_bytes(5000))
        headers = {"ContentType": "application/x-protobuf", "ContentEncoding": "gzip", "Metadata": {"render-id": "7"}}
        etag = self.client.put_object(**self.target, Body=body, **headers)["ETag"]
        response = self.client.head_object(**self.target)
        self.assertEqual(headers, {name: response[name] for name in headers})
        for byte_range, expected in ("10-19", body[10:20]), ("4000-", body[4000:]), ("-7", body[-7:]), ("1-999999", body[1:]):
            self.assertEqual(expected, self.read_object(Range="bytes=" + byte_range, IfMatch=etag))
        with self.assert_error("InvalidRange"):
            self.read_object(Range="bytes=999999-")
        with self.assert_error("304"):
            self.read_object(IfNoneMatch=etag)
        with self.assert_error("PreconditionFailed"):
            self.read_object(IfMatch='"other"')
        with self.assert_error("NotImplemented"):
            self.client.put_object(**self.target, Body=b"next", IfNoneMatch=etag)
        self.assertEqual(body, self.read_object())

    def test_conditional_writes_and_deletes(self) -> None:
        stale = self.client.put_object(**self.target, Body=b"first", IfNoneMatch="*")["ETag"]
        etag = self.client.put_object(**self.target, Body=b"second", IfMatch=stale)["ETag"]
        # The proxy answers before it has read a large body.
        for size in 1, 20 * MIB:
            with self.assert_error("PreconditionFailed"):
                self.client.put_object(**self.target, Body=bytes(size), IfNoneMatch="*")
        upload = self.target | {"UploadId": self.client.create_multipart_upload(**self.target)["UploadId"]}
        parts = {"Parts": [{"PartNumber": 1, "ETag": self.client.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}]}
        with self.assert_error("PreconditionFailed"):
            self.client.complete_multipart_upload(**upload, MultipartUpload=parts, IfMatch=stale)
        etag = self.client.complete_multipart_upload(**upload, MultipartUpload=parts, IfMatch=etag)["ETag"]
        with self.assert_error("PreconditionFailed"):
            self.client.delete_object(**self.target, IfMatch=stale)
        self.assertEqual(b"part", self.read_object())
        result = self.client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": self.key, "ETag": etag}]})
        self.assertEqual([{"Key": self.key}], result["Deleted"])
        with self.assert_error("NoSuchKey"):
            self.client.put_object(**self.target, Body=b"late", IfMatch=etag)

    def test_tags_and_metadata_change_without_data(self) -> None:
        etag = self.client.put_object(**self.target, Body=b"tile", Tagging="layer=a%20b")["ETag"]
        self.assertEqual([{"Key": "layer", "Value": "a b"}], self.client.get_object_tagging(**self.target)["TagSet"])
        tags = [{"Key": "région", "Value": "東京 +1"}]
        self.client.put_object_tagging(**self.target, Tagging={"TagSet": tags})
        self.client.copy_object(**self.target, CopySource=self.target, Metadata={"state": "final"}, MetadataDirective="REPLACE")
        response = self.client.get_object(**self.target)
        self.assertEqual((etag, {"state": "final"}, b"tile"), (response["ETag"], response["Metadata"], response["Body"].read()))
        self.assertEqual(tags, self.client.get_object_tagging(**self.target)["TagSet"])
        self.client.put_object(**self.target, Body=b"next")
        self.assertEqual([], self.client.get_object_tagging(**self.target)["TagSet"])

    def test_keys_are_opaque(self) -> None:
        names = "a", "a/", "a/b", "a//b", "/a", "a/./b", "a/c/../b", "a+b", "a b", "a%2Fb", "a\\b", "a\tb", "\u00e9", "e\u0301", "x" * 900
        keys = sorted((f"{self.key}/{name}" for name in names), key=str.encode)
        for key in keys:
            self.client.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
        for key in keys:
            self.client.copy_object(**self.target, CopySource={"Bucket": BUCKET, "Key": key})
            self.assertEqual((key.encode(), key.encode()), (self.read_object(Key=key), self.read_object()))
        for operation, field in ("list_objects", "Contents"), ("list_objects_v2", "Contents"), ("list_object_versions", "Versions"):
            pages = self.client.get_paginator(operation).paginate(Bucket=BUCKET, Prefix=self.key + "/", PaginationConfig={"PageSize": 2})
            self.assertEqual(keys, list(pages.search(field + "[].Key")), operation)
        deleted = self.client.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
        self.assertCountEqual(keys, [entry["Key"] for entry in deleted["Deleted"]])
        self.assertEqual(0, self.client.list_objects_v2(Bucket=BUCKET, Prefix=self.key + "/")["KeyCount"])

    def test_managed_multipart_transfer(self) -> None:
        body, downloaded = generate_bytes(17 * MIB + 5), io.BytesIO()
        self.client.upload_fileobj(io.BytesIO(body), BUCKET, self.key)
        part_digests = b"".join(hashlib.md5(body[offset : offset + 8 * MIB]).digest() for offset in range(0, len(body), 8 * MIB))
        self.assertEqual(f'"{hashlib.md5(part_digests).hexdigest()}-3"', self.client.head_object(**self.target)["ETag"])
        self.assertTrue(body[8 * MIB : 16 * MIB] == self.read_object(PartNumber=2))
        self.assertTrue(body == self.read_object(ChecksumMode="ENABLED"))
        self.client.copy(self.target, BUCKET, self.key + ".copy")
        self.client.download_fileobj(BUCKET, self.key + ".copy", downloaded)
        self.assertTrue(body == downloaded.getvalue())

    def test_object_attributes_verify_each_part(self) -> None:
        body = generate_bytes(17 * MIB + 5)
        self.client.upload_fileobj(io.BytesIO(body), BUCKET, self.key, ExtraArgs={"ChecksumAlgorithm": "SHA256"})
        digests = [hashlib.sha256(body[offset : offset + 8 * MIB]).digest() for offset in range(0, len(body), 8 * MIB)]
        names = ["ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize"]
        first = self.client.get_object_attributes(**self.target, ObjectAttributes=names, MaxParts=2)
        head = self.client.head_object(**self.target)
        self.assertEqual(
            (head["ETag"].strip('"'), head["LastModified"], len(body), "STANDARD"),
            (first["ETag"], first["LastModified"], first["ObjectSize"], first["StorageClass"]),
        )
        composite = base64.b64encode(hashlib.sha256(b"".join(digests)).digest()).decode()
        self.assertEqual({"ChecksumSHA256": composite, "ChecksumType": "COMPOSITE"}, first["Checksum"])
        marker = first["ObjectParts"]["NextPartNumberMarker"]
        second = self.client.get_object_attributes(**self.target, ObjectAttributes=["ObjectParts"], PartNumberMarker=marker)
        pages = first["ObjectParts"], second["ObjectParts"]
        self.assertEqual([(3, True), (3, False)], [(page["TotalPartsCount"], page["IsTruncated"]) for page in pages])
        self.assertEqual(
            list(zip((1, 2, 3), (8 * MIB, 8 * MIB, MIB + 5), digests, strict=True)),
            [(part["PartNumber"], part["Size"], base64.b64decode(part["ChecksumSHA256"])) for page in pages for part in page["Parts"]],
        )

    def test_refused_multipart_upload_can_be_aborted(self) -> None:
        upload = self.target | {"UploadId": self.client.create_multipart_upload(**self.target)["UploadId"]}
        parts = [{"PartNumber": number, "ETag": self.client.upload_part(**upload, PartNumber=number, Body=b"part")["ETag"]} for number in (2, 7)]
        self.assertEqual([2, 7], [part["PartNumber"] for part in self.client.list_parts(**upload)["Parts"]])
        self.assertEqual(1, len(self.client.list_multipart_uploads(Bucket=BUCKET, Prefix=self.key)["Uploads"]))
        with self.assert_error("EntityTooSmall"):
            self.client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        self.client.abort_multipart_upload(**upload)
        with self.assert_error("NoSuchUpload"):
            self.client.list_parts(**upload)
        with self.assert_error("NoSuchKey"):
            self.read_object()

    def test_presigned_urls(self) -> None:
        presign = boto3.client("s3", config=Config(signature_version="s3v4")).generate_presigned_url
        self.assertEqual(200, send_request(presign("put_object", self.target), "PUT", b"tile")[0])
        self.assertEqual((200, b"tile"), send_request(presign("get_object", self.target)))
        self.assertEqual(403, send_request(presign("get_object", self.target), "DELETE")[0])
        # Without signature_version, boto3 presigns with Signature Version 2.
        status, body = send_request(self.client.generate_presigned_url("get_object", self.target))
        self.assertEqual(400, status)
        self.assertIn(b"AWS4-HMAC-SHA256", body)

    def test_restricted_keys(self) -> None:
        read_only_client, bucket_client = create_client("TEST_READ_ONLY_KEY"), create_client("TEST_BUCKET_KEY")
        bucket_client.put_object(**self.target, Body=b"tile")
        for operation in read_only_client.put_object, read_only_client.delete_object, read_only_client.delete_object_tagging:
            with self.assert_error("AccessDenied"):
                operation(**self.target)
        other = {"Bucket": BUCKET + "-other", "Key": "private"}
        self.client.create_bucket(Bucket=other["Bucket"])
        self.client.put_object(**other, Body=b"private")
        with self.assert_error("AccessDenied"):
            bucket_client.get_object(**other)
        with self.assert_error("AccessDenied"):
            bucket_client.copy_object(**self.target, CopySource=other)
        self.assertEqual([BUCKET], [bucket["Name"] for bucket in bucket_client.list_buckets()["Buckets"]])
        self.assertEqual(b"tile", read_only_client.get_object(**self.target)["Body"].read())


if __name__ == "__main__":
    unittest.main()
