"""`ecstore copy` exits with status 0 although it has altered a metadata value.

Trigger: the value ends with U+3000, the ideographic space.
Expected: it is copied unchanged. Observed: the space is removed, and later runs count the key as unchanged.
"""
import contextlib

from client import BUCKET
from cluster import Cluster
from connectors_support import run_copy
from reproduction import check_promise, run_reproduction


def check_backup(cluster: Cluster, has_trigger: bool) -> None:
    client, value = cluster.get_client(), "\u6771\u4eac" + "\u3000" * has_trigger
    client.s3.create_bucket(Bucket="backup")
    url = client.s3.generate_presigned_url("get_object", {"Bucket": "backup", "Key": "tile"})
    # botocore would trim the Unicode space before it signs the value.
    client.signer._header_value = lambda text: text
    with contextlib.closing(client.open_connection()) as connection:
        send_header = connection.putheader
        connection.putheader = lambda name, text: send_header(name, text.encode() if isinstance(text, str) else text)
        client.start_request(connection, "PUT", "tile", {"x-amz-meta-name": value}, b"tile")
        assert connection.getresponse().status == 200
    source, destination = f"{client.endpoint}/{BUCKET}", f"{client.endpoint}/backup"
    assert run_copy(cluster, source, destination).returncode == 0
    with contextlib.closing(client.open_connection()) as connection:
        connection.request("GET", url.removeprefix(client.endpoint))
        copied_value = connection.getresponse().headers["x-amz-meta-name"].encode("latin-1").decode()
    check_promise(copied_value == value, f"metadata {copied_value!a}, expected {value!a}")


run_reproduction(check_backup)
