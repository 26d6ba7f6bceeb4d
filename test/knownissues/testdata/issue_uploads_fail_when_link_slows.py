"""The uploads whose last piece is in flight get 503 when a busy proxy's link suddenly becomes slow.

Trigger: 20 clients PUT objects of two pieces, and after 3 s the proxy's link falls to 20 Mbit/s.
Expected: they succeed, or are shed with SlowDown.
Observed: some get 503 ServiceUnavailable, because the send window holds more than the link carries in a deadline.
Without the trigger the link is slow from the start.
"""
import threading
import time
from collections import Counter

import client as client_module
from cluster import Cluster
from proxy_support import SUCCESS, get_outcome
from reproduction import check_promise, run_reproduction
from support import generate_bytes, map_concurrently

client_module.REQUEST_TIMEOUT_SECONDS = 300
CLIENT_COUNT = 20


def check_uploads(cluster: Cluster, has_trigger: bool) -> str:
    client, body, outcomes = cluster.get_client(), generate_bytes(5_000_000), Counter()
    fault_timer = threading.Timer(3.5 if has_trigger else 0, lambda: cluster.proxies[0].set_faults(link_mbit_per_second=20))
    fault_timer.start()
    time.sleep(0.5)
    end_time = time.monotonic() + 4

    def put_objects(index: int) -> None:
        while time.monotonic() < end_time:
            outcomes[get_outcome(client.send_request("PUT", f"layer-{index}", body=body))] += 1

    map_concurrently(put_objects, range(CLIENT_COUNT), CLIENT_COUNT)
    fault_timer.join()
    check_promise(set(outcomes) <= {SUCCESS, "SlowDown"}, f"outcomes: {dict(outcomes)}; expected {SUCCESS} or SlowDown")
    return str(dict(outcomes))


run_reproduction(check_uploads)
