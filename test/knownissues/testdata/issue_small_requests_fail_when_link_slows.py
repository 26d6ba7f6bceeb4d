"""Listings and small PUTs get 503 when a busy proxy's link suddenly becomes slow.

Trigger: 20 clients PUT objects of 1.5 MB, and after 4 s the proxy's link falls to 20 Mbit/s. Other clients send
uncontended conditional PUTs of 200 kB, PUTs of 200 kB to one key, and listings with max-keys=1.
Expected: they succeed, or are shed with SlowDown.
Observed: some get 503 ServiceUnavailable.
Without the trigger the link is slow from the start.
"""
import threading
import time
import uuid
from collections import Counter

import client as client_module
from cluster import Cluster
from proxy_support import SUCCESS, get_outcome
from reproduction import check_promise, run_reproduction
from support import generate_bytes, map_concurrently

client_module.REQUEST_TIMEOUT_SECONDS = 300
CLIENT_COUNTS = Counter({"layer PUT": 20, "conditional PUT": 6, "hot key PUT": 12, "LIST": 2})
DURATION_SECONDS = 15


def check_requests(cluster: Cluster, has_trigger: bool) -> str:
    client, layer, tile = cluster.get_client(), generate_bytes(1_500_000), generate_bytes(200_000)
    operations = {
        "layer PUT": lambda: client.send_request("PUT", uuid.uuid4().hex, body=layer),
        "conditional PUT": lambda: client.send_request("PUT", uuid.uuid4().hex, {"If-None-Match": "*"}, tile),
        "hot key PUT": lambda: client.send_request("PUT", "hot", body=tile),
        "LIST": lambda: client.send_request("GET", "", query="list-type=2&max-keys=1"),
    }
    threading.Timer(4.5 if has_trigger else 0, lambda: cluster.proxies[0].set_faults(link_mbit_per_second=20)).start()
    time.sleep(0.5)
    end_time = time.monotonic() + DURATION_SECONDS

    def run_client(operation_name: str) -> Counter[tuple[str, str]]:
        outcomes: Counter[tuple[str, str]] = Counter()
        while time.monotonic() < end_time:
            outcomes[operation_name, get_outcome(operations[operation_name]())] += 1
        return outcomes

    outcomes = sum(map_concurrently(run_client, list(CLIENT_COUNTS.elements()), CLIENT_COUNTS.total()), Counter())
    summary = str(sorted(outcomes.items()))
    check_promise(all(outcome in (SUCCESS, "SlowDown") for _, outcome in outcomes), f"outcomes: {summary}; expected {SUCCESS} or SlowDown")
    return summary


run_reproduction(check_requests)
