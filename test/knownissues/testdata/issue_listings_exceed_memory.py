"""Concurrent listings take a proxy above its soft memory limit.

Trigger: 1,100 objects have 8 KB of headers each, which is within the limit, and 32 clients list them. Without the trigger
the objects have no headers.
Expected: with --cache-size=0, the peak resident memory stays below 448 MiB.
Observed: about 600 MiB. A listing reserves 2 KiB per entry, but receives every entry's headers from up to 14 servers.
"""
from collections import Counter

from access_support import get_peak_resident_bytes
from cluster import Cluster
from reproduction import check_promise, run_reproduction
from support import MIB, map_concurrently


def check_memory(cluster: Cluster, has_trigger: bool) -> str:
    headers = {"ContentDisposition": "a" * 5900, "Metadata": {"a": "b" * 2000}} if has_trigger else {}
    cluster.get_client(1).put_objects({f"{index:04}": b"data" for index in range(1100)}, **headers)
    client = cluster.get_client(0)
    statuses = Counter(map_concurrently(lambda _: client.send_request("GET", "", query="list-type=2").status, range(96), 32))
    peak_mib = get_peak_resident_bytes(cluster.proxies[0]) // MIB
    message = f"peak resident memory of the proxy: {peak_mib} MiB, soft limit: 448 MiB; statuses: {dict(statuses)}"
    check_promise(peak_mib < 448, message)
    return message


run_reproduction(check_memory, "--proxy-cache-size=0")
