"""This example writes and reads contents through S3, and shows that a lock holds.

    apt-get install python3-boto3
    ledgerline up --dir cell --s3 &
    env $(cat cell/s3.env) /usr/bin/python3 examples/boto3/main.py
"""

import os
import uuid
from datetime import datetime, timedelta, timezone

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError


def main() -> None:
    s3 = boto3.client(
        "s3",
        endpoint_url=os.environ["AWS_ENDPOINT_URL"],
        region_name=os.environ["AWS_REGION"],
        config=Config(signature_version="s3v4", s3={"addressing_style": "path"}),
    )
    bucket, key = f"example-{uuid.uuid4().hex[:8]}", "minutes/first.txt"
    s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)

    written = s3.put_object(
        Bucket=bucket,
        Key=key,
        Body=b"All were in favour.",
        ObjectLockMode="COMPLIANCE",
        ObjectLockRetainUntilDate=datetime.now(timezone.utc) + timedelta(minutes=1),
    )
    print(f"/{bucket}/{key} reads:", s3.get_object(Bucket=bucket, Key=key)["Body"].read().decode())

    try:
        s3.delete_object(Bucket=bucket, Key=key, VersionId=written["VersionId"])
    except ClientError as refusal:
        print("deleting it is refused:", refusal.response["Error"]["Code"])


if __name__ == "__main__":
    main()
