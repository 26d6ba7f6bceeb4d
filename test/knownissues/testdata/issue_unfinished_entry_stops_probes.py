"""A HEAD succeeds with 5 servers down and without the control plane.

Trigger: the 5 servers are killed during a PutBucketTagging of another bucket, instead of after it. The control plane stops afterwards.
Expected: HEAD of a complete object gets 200. Observed: every request gets 503 until the servers or the control plane return.
"""
import contextlib
import threading
import time

from botocore.exceptions import ClientError

from cluster import Cluster
from reproduction import check_promise, run_reproduction


def collect_head_statuses(cluster: Cluster, duration_seconds: float) -> set[int]:
    statuses, deadline = set[int](), time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        statuses.add(cluster.get_client(1).send_request("HEAD", "tile").status)
        time.sleep(0.1)
    return statuses


def check_outage(cluster: Cluster, has_trigger: bool) -> None:
    client, servers = cluster.get_client(), cluster.servers[:5]
    members = [process for process in cluster.processes if process.role == "control"]
    client.put_object("tile", b"data")
    client.s3.create_bucket(Bucket="other")

    def put_bucket_tags() -> None:
        with contextlib.suppress(ClientError):
            client.s3.put_bucket_tagging(Bucket="other", Tagging={"TagSet": [{"Key": "time", "Value": str(time.time())}]})

    for duration_fraction in (0.8, 0.87, 0.73, 0.66) if has_trigger else (5, 5):
        for server in cluster.servers:
            server.set_faults(reply_delay_ms=100)
        time.sleep(1)
        start_time = time.monotonic()
        put_bucket_tags()
        duration_seconds, author = time.monotonic() - start_time, threading.Thread(target=put_bucket_tags)
        author.start()
        time.sleep(duration_seconds * duration_fraction)
        cluster.kill_processes(servers)
        author.join()
        for server in cluster.servers:
            server.set_faults()
        statuses_with_control = collect_head_statuses(cluster, 1)
        cluster.kill_processes(members)
        time.sleep(5)
        statuses = collect_head_statuses(cluster, 6)
        check_promise(statuses == {200}, f"{duration_fraction=} {statuses_with_control=} {statuses=}")
        cluster.start_processes([*members, *servers])
        cluster.wait_for_repair()


run_reproduction(check_outage, "--partitions=16")
