"""Requests that several scripts share."""
from client import BUCKET, Client, Headers, Response


def send_self_copy(client: Client, key: str, headers: Headers) -> Response:
    return client.send_request("PUT", key, {"x-amz-copy-source": f"{BUCKET}/{key}", **headers})


def send_tags(client: Client, key: str, value: str) -> Response:
    body = f"<Tagging><TagSet><Tag><Key>render</Key><Value>{value}</Value></Tag></TagSet></Tagging>"
    return client.send_request("PUT", key, body=body.encode(), query="tagging=")
