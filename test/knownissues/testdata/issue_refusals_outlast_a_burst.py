"""Reads are still refused 10 s after a burst on a slow link has ended.

Trigger: 60 clients each GET one uncached tile of 600 KiB at 20 Mbit/s. 10 s after the last answer, one client GETs a tile.
Expected: it succeeds.
Observed: it gets 503, because the link still carries the replies to reads that have timed out.
Without the trigger the burst has 2 clients.
"""
import time

from cluster import Cluster
from proxy_support import SUCCESS, get_outcome
from reproduction import check_promise, run_reproduction
from support import KIB, generate_bytes, map_concurrently

RECOVERY_SECONDS = 10


def check_recovery(cluster: Cluster, has_trigger: bool) -> str:
    client, keys = cluster.get_client(), [f"tile-{index}" for index in range(60 if has_trigger else 2)]
    client.put_objects(dict.fromkeys(keys, generate_bytes(600 * KIB)))
    cluster.proxies[0].set_faults(link_mbit_per_second=20)
    time.sleep(1)
    map_concurrently(lambda key: client.send_request("GET", key), keys, len(keys))
    time.sleep(RECOVERY_SECONDS)
    outcome = get_outcome(client.send_request("GET", keys[0]))
    check_promise(outcome == SUCCESS, f"outcome {RECOVERY_SECONDS} s after the burst: {outcome}; expected {SUCCESS}")
    return outcome


run_reproduction(check_recovery, "--proxy-cache-size=0")
