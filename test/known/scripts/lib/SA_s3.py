"""An S3 client of the front end of mount_rig's cell."""
import os

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
from mount_rig import SMALL, need, wait

WITH_S3 = (*SMALL, "--s3")


def connect(endpoint, key, secret, retries=1, **more):
    import boto3, botocore.config
    need(endpoint.startswith("http://127.0.0.1:"), "the front end is not on loopback")
    config = botocore.config.Config(retries={"total_max_attempts": retries}, s3={"addressing_style": "path"}, signature_version="s3v4", proxies={}, **more)
    return boto3.session.Session().client("s3", endpoint_url=endpoint, aws_access_key_id=key, aws_secret_access_key=secret, region_name="us-east-1", config=config)


def settings(cell):
    need(wait((cell.dir / "s3.env").exists, 30), "up wrote no s3.env")
    return dict(line.split("=", 1) for line in (cell.dir / "s3.env").read_text().split())


def client(cell, **more):
    env = settings(cell)
    return connect(env["AWS_ENDPOINT_URL"], env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"], **more)


def answer(call, **args):
    """The reply, or the refusal as "403 AccessDenied"."""
    import botocore.exceptions
    try:
        return call(**args)
    except botocore.exceptions.ClientError as error:
        return f"{error.response['ResponseMetadata']['HTTPStatusCode']} {error.response['Error']['Code']}"
