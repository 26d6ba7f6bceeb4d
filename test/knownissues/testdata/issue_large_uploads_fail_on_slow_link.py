"""Concurrent large PUTs fail on a link on which one at a time succeeds.

Trigger: all servers are healthy, the proxy's link has 10 Mbit/s (LINK_MBIT) from the start, and 4 PUTs of 8 MiB run concurrently.
Expected: they succeed.
Observed: some get 503 ServiceUnavailable, "the deadline passed".
Without the trigger they run one after the other.
"""
import os
import time

import client as client_module
from cluster import Cluster
from proxy_support import SUCCESS, put_concurrently
from reproduction import check_promise, run_reproduction
from support import MIB

client_module.REQUEST_TIMEOUT_SECONDS = 120
UPLOAD_COUNT = 4


def check_uploads(cluster: Cluster, has_trigger: bool) -> str:
    cluster.proxies[0].set_faults(link_mbit_per_second=int(os.environ.get("LINK_MBIT", 10)))
    time.sleep(0.5)
    outcomes = put_concurrently(cluster.get_client(), UPLOAD_COUNT, 8 * MIB, concurrency=UPLOAD_COUNT if has_trigger else 1)
    check_promise(set(outcomes) == {SUCCESS}, f"outcomes: {dict(outcomes)}; expected {SUCCESS}")
    return str(dict(outcomes))


run_reproduction(check_uploads)
