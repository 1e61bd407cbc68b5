"""Exercises boto3 with its default configuration. Arguments: the endpoint URL and an existing bucket."""

import io
import os
import sys

import boto3
import botocore.config
import urllib3

endpoint_url, bucket = sys.argv[1:]
client = boto3.client("s3", endpoint_url=endpoint_url)
http = urllib3.PoolManager()

for size in (0, 6700, 3 << 20, 17 << 20):
    key, data = f"clips/é {size}+", os.urandom(size)
    client.upload_fileobj(io.BytesIO(data), bucket, key)
    client.copy({"Bucket": bucket, "Key": key}, bucket, "copy")
    downloaded = io.BytesIO()
    client.download_fileobj(bucket, "copy", downloaded)
    assert downloaded.getvalue() == data, f"the copy of {key} differs"

put_url = client.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "presigned put"})
assert http.request("PUT", put_url, body=b"put").status == 200
form = client.generate_presigned_post(bucket, "presigned post")
assert http.request("POST", form["url"], fields={**form["fields"], "file": ("name", b"post")}).status == 204
for method in ("put", "post"):
    get_url = client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": f"presigned {method}"})
    assert http.request("GET", get_url).data == method.encode()

pages = client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix="clips/", PaginationConfig={"PageSize": 3})
assert sum(len(page["Contents"]) for page in pages) == 4

# Version 2, the default for URLs, does not sign a listing's prefix.
v4_client = boto3.client("s3", endpoint_url=endpoint_url, config=botocore.config.Config(signature_version="s3v4"))
for operation in ("list_objects", "list_objects_v2", "list_object_versions", "list_multipart_uploads"):
    parameters = {"Bucket": bucket, "Prefix": "clips/"}
    response = http.request("GET", client.generate_presigned_url(operation, parameters).replace("prefix=clips%2F", "prefix="))
    assert response.status == 403 and b"version 4" in response.data, f"{operation} returned {response.data}"
    list_url = v4_client.generate_presigned_url(operation, parameters)
    assert http.request("GET", list_url).status == 200
    assert http.request("GET", list_url.replace("prefix=clips%2F", "prefix=")).status == 403
print("passed")
