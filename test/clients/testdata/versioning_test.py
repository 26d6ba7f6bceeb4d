"""Uses a versioned bucket through the resources and paginators of boto3."""

import os

import boto3
from botocore.exceptions import ClientError

bucket = boto3.resource("s3").Bucket(os.environ["TEST_BUCKET"])
client = bucket.meta.client


def get_error(call, **arguments):
    try:
        call(Bucket=bucket.name, **arguments)
    except ClientError as error:
        return error.response
    raise AssertionError(f"the call with {arguments} succeeded")


bucket.Versioning().enable()
keys = ["a b+c", "zürich/1"]
ids = {key: [bucket.Object(key).put(Body=b"x" * size)["VersionId"] for size in range(4)] for key in keys}
pages = client.get_paginator("list_object_versions").paginate(Bucket=bucket.name, PaginationConfig={"PageSize": 3})
listed = [(version["Key"], version["VersionId"]) for page in pages for version in page["Versions"]]
assert listed == [(key, version_id) for key in keys for version_id in reversed(ids[key])], listed

key, (_, second, _, fourth) = keys[0], ids[keys[0]]
tag_set = [{"Key": "state", "Value": "good"}]
client.put_object_tagging(Bucket=bucket.name, Key=key, VersionId=second, Tagging={"TagSet": tag_set})
deleted = bucket.Object(key).delete()
assert deleted["DeleteMarker"]
assert get_error(client.head_object, Key=key)["ResponseMetadata"]["HTTPHeaders"]["x-amz-delete-marker"] == "true"
assert get_error(client.get_object, Key=key, VersionId=deleted["VersionId"])["Error"]["Code"] == "MethodNotAllowed"

copied = client.copy_object(Bucket=bucket.name, Key=key, CopySource={"Bucket": bucket.name, "Key": key, "VersionId": second})
assert copied["CopySourceVersionId"] == second
current = bucket.Object(key).get()
assert (current["Body"].read(), current["VersionId"]) == (b"x", copied["VersionId"])
assert client.get_object_tagging(Bucket=bucket.name, Key=key)["TagSet"] == tag_set
assert bucket.Object(key).Version(fourth).get()["Body"].read() == b"xxx"

assert get_error(client.delete_bucket)["Error"]["Code"] == "BucketNotEmpty"
for response in bucket.object_versions.delete():
    assert "Errors" not in response, response
bucket.delete()
