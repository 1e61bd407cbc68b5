"""Exercises boto3 with temporary credentials from the environment, which may read and upload under "users/1/".

Arguments: the endpoint URL and an existing bucket.
"""

import io
import os
import sys

import boto3
import botocore.config
import urllib3

endpoint_url, bucket = sys.argv[1:]
http = urllib3.PoolManager()
client = boto3.client("s3", endpoint_url=endpoint_url)

data = os.urandom(9 << 20)  # The upload has two parts.
client.upload_fileobj(io.BytesIO(data), bucket, "users/1/clip")
client.copy({"Bucket": bucket, "Key": "users/1/clip"}, bucket, "users/1/copy")
assert client.get_object(Bucket=bucket, Key="users/1/copy")["Body"].read() == data

for signer in (client, boto3.client("s3", endpoint_url=endpoint_url, config=botocore.config.Config(signature_version="s3v4"))):
    for key, expected_statuses in (("users/1/a", [200, 204, 200]), ("users/2/a", [403, 403, 403])):
        parameters, form = {"Bucket": bucket, "Key": key}, signer.generate_presigned_post(bucket, key)
        responses = [
            http.request("PUT", signer.generate_presigned_url("put_object", parameters), body=b"put"),
            http.request("POST", form["url"], fields={**form["fields"], "file": ("name", b"post")}),
            http.request("GET", signer.generate_presigned_url("get_object", parameters)),
        ]
        assert [response.status for response in responses] == expected_statuses, [response.data for response in responses]
print("passed")
