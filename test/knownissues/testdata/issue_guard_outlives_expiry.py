"""Concurrent tag updates of an object that once escaped expiry get 503 without a fault.

Trigger: a tag update once takes the object out of a rule just after expiry has sent its prepare. A reply delay of
200 ms widens that race. The delay and the rule are then removed, and 24 clients update the tags through 12 proxies.
Expected: every update gets 200, as for an object that expiry has never examined.
Observed: the object keeps its guard, so each update runs a ballot. They take seconds, and some get 503.
"""
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from client import BUCKET, Client
from cluster import Cluster
from reproduction import check_promise, run_reproduction
from support import map_concurrently

RULE = {"ID": "retired", "Status": "Enabled", "Filter": {"Tag": {"Key": "state", "Value": "retired"}},
        "Expiration": {"Date": "2025-01-01T00:00:00Z"}}
KEY_COUNT = 56
CLIENT_COUNT = 24
# An update takes two round trips, and at least two more if it meets a guard.
REPLY_DELAY_MILLISECONDS = 200
MIN_GUARDED_SECONDS = 0.8


def update_tag(client: Client, key: str, value: str) -> tuple[int, float]:
    """Returns the status and the latency in seconds."""
    start_time = time.monotonic()
    body = f"<Tagging><TagSet><Tag><Key>state</Key><Value>{value}</Value></Tag></TagSet></Tagging>".encode()
    return client.send_request("PUT", key, body=body, query="tagging=").status, time.monotonic() - start_time


def race_with_expiry(cluster: Cluster, prefix: str, has_rule: bool) -> list[tuple[float, str]]:
    """Returns the latency and the key of each acknowledged tag update."""
    client, keys = cluster.get_client(), [f"{prefix}/{index}" for index in range(KEY_COUNT)]
    client.put_objects(dict.fromkeys(keys, b"tile"), Tagging="state=retired")
    for server in cluster.servers:
        server.set_faults(reply_delay_ms=REPLY_DELAY_MILLISECONDS)
    time.sleep(1)

    def rescue_key(index: int) -> tuple[int, float]:
        time.sleep(0.5 + index * 0.008)
        return update_tag(client, keys[index], "live")

    with ThreadPoolExecutor(KEY_COUNT) as executor:
        results = executor.map(rescue_key, range(KEY_COUNT))
        if has_rule:
            client.s3.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": [RULE]})
    for server in cluster.servers:
        server.set_faults()
    client.s3.delete_bucket_lifecycle(Bucket=BUCKET)
    return [(latency, key) for key, (status, latency) in zip(keys, results) if status == 200]


def check_tag_updates(cluster: Cluster, has_trigger: bool) -> str:
    rescues: list[tuple[float, str]] = [(0, "")]
    for attempt in range(6):
        rescues += race_with_expiry(cluster, str(attempt), has_trigger)
        if max(rescues)[0] > MIN_GUARDED_SECONDS or not has_trigger:
            break
    key = max(rescues)[1]
    time.sleep(10)
    end_time = time.monotonic() + 20

    def repeat_updates(index: int) -> list[tuple[int, float]]:
        results = []
        while time.monotonic() < end_time:
            results.append(update_tag(cluster.get_client(index), key, f"live-{index}"))
            time.sleep(0.02)
        return results

    results = [result for batch in map_concurrently(repeat_updates, range(CLIENT_COUNT), CLIENT_COUNT) for result in batch]
    failures = [status for status, _ in results if status != 200]
    summary = (f"{len(failures)} of {len(results)} tag updates failed with {set(failures)}; "
               f"median latency {statistics.median(latency for _, latency in results):.3f} s")
    check_promise(not failures, summary)
    return summary


run_reproduction(check_tag_updates, "--partitions=14", "--proxies=12")
