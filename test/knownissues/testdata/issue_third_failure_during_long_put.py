"""A long PUT gets 503 if three of its servers fail while its body arrives.

Trigger: 3 servers are killed while a PUT of 16 MiB is half sent. Without the trigger, they are killed before it.
Expected: 200. Observed: 503, because the proxy no longer has the earlier pieces to hand off.
"""
import contextlib
import time

from client import read_response
from cluster import Cluster
from reproduction import check_promise, run_reproduction
from support import MIB


def check_upload(cluster: Cluster, has_trigger: bool) -> str:
    client, half = cluster.get_client(0), bytes(8 * MIB)
    if not has_trigger:
        cluster.kill_processes(cluster.servers[:3])
    with contextlib.closing(client.open_connection()) as connection:
        client.start_request(connection, "PUT", "layer", {"Content-Length": str(2 * len(half))})
        connection.send(half)
        time.sleep(1)
        if has_trigger:
            cluster.kill_processes(cluster.servers[:3])
        with contextlib.suppress(ConnectionError):
            connection.send(half)
        status = read_response(connection.getresponse()).status
    check_promise(status == 200, f"status {status}, expected 200")
    return f"status {status}"


run_reproduction(check_upload)
