"""Exercises boto3 with its default configuration. Arguments: the endpoint URL and an existing bucket."""

import io
import os
import sys

import boto3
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
print("passed")
