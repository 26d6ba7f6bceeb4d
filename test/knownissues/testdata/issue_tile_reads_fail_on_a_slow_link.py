"""Uncached tile reads get 503 when together they need more than a deadline on the proxy's link.

Trigger: 64 clients each GET a tile of 500 KiB at 20 Mbit/s.
Expected: they succeed, or are shed with SlowDown.
Observed: most get 503 ServiceUnavailable, because only memory bounds the fetches in flight.
Without the trigger there are 4 clients.
"""
import time
from collections import Counter

from cluster import Cluster
from proxy_support import SUCCESS, get_outcome
from reproduction import check_promise, run_reproduction
from support import KIB, generate_bytes, map_concurrently


def check_reads(cluster: Cluster, has_trigger: bool) -> str:
    client, keys = cluster.get_client(), [f"tile-{index}" for index in range(64 if has_trigger else 4)]
    client.put_objects(dict.fromkeys(keys, generate_bytes(500 * KIB)))
    cluster.proxies[0].set_faults(link_mbit_per_second=20)
    time.sleep(1)
    outcomes = Counter(map_concurrently(lambda key: get_outcome(client.send_request("GET", key)), keys, len(keys)))
    check_promise(set(outcomes) <= {SUCCESS, "SlowDown"}, f"outcomes: {dict(outcomes)}; expected {SUCCESS} or SlowDown")
    return str(dict(outcomes))


run_reproduction(check_reads, "--proxy-cache-size=0")
