"""Faults and requests that several scripts share."""
import contextlib
import signal
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from client import BUCKET, Client, Headers, Response
from cluster import Cluster, Process
from support import map_concurrently


@contextlib.contextmanager
def inject_faults(processes: Sequence[Process], **settings: object) -> Iterator[None]:
    """Applies `settings` through the --fault-file of each process for the duration of the block."""
    for process in processes:
        process.set_faults(**settings)
    time.sleep(0.3)
    try:
        yield
    finally:
        for process in processes:
            process.set_faults()


def send_self_copy(client: Client, key: str, headers: Headers) -> Response:
    return client.send_request("PUT", key, {"x-amz-copy-source": f"{BUCKET}/{key}", **headers})


def send_tags(client: Client, key: str, value: str) -> Response:
    body = f"<Tagging><TagSet><Tag><Key>render</Key><Value>{value}</Value></Tag></TagSet></Tagging>"
    return client.send_request("PUT", key, body=body.encode(), query="tagging=")


def lose_disks_before_commit(cluster: Cluster, key: str, body: bytes, lost_count: int, commit_succeeds: bool) -> int:
    """PUTs `body`, which lands 12 fragments, and erases `lost_count` of their servers before the commit. Returns the status.

    The other 2 servers refuse their fragments with a full disk, and also the commit unless `commit_succeeds`.
    """
    client = cluster.get_client()
    full, lost, delayed = cluster.servers[:2], cluster.servers[2:2 + lost_count], cluster.servers[2 + lost_count:]
    with inject_faults(delayed, reply_delay_ms=300), ThreadPoolExecutor(1) as executor:
        # These PUTs raise the proxy's hedge delay above the reply delay, so that it sends no handoff fragments.
        map_concurrently(lambda index: client.send_request("PUT", f"warm-up-{index % 50}", body=body), range(300), 25)
        with inject_faults(full, disk_full=True):
            future = executor.submit(client.send_request, "PUT", key, None, body)
            time.sleep(0.15)
            for server in lost:
                server.send_signal(signal.SIGKILL)
            if not commit_succeeds:
                future.result()
        status = future.result().status
    cluster.kill_processes(lost)
    for server in lost:
        server.erase_data()
    cluster.start_processes(lost)
    return status


def poll_object(client: Client, key: str, timeout_seconds: int) -> Response:
    """Returns the first response to a GET that is not 503, or the last one."""
    deadline = time.monotonic() + timeout_seconds
    while (response := client.send_request("GET", key)).status == 503 and time.monotonic() < deadline:
        time.sleep(1)
    return response
