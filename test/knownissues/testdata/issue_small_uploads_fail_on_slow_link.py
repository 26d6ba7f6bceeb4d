"""On a slow link, concurrent PUTs of up to 8 KiB miss their deadline instead of waiting.

Trigger: all servers are healthy, the proxy's link has 10 Mbit/s, and 256 closed-loop clients PUT tiles of 8 KiB.
Expected: they succeed, or are shed with SlowDown.
Observed: most get 503 ServiceUnavailable, "the deadline passed".
Without the trigger there are 32 clients.
"""
import time
from collections import Counter

from cluster import Cluster
from proxy_support import SUCCESS, get_outcome
from reproduction import check_promise, run_reproduction
from support import KIB, generate_bytes, map_concurrently

CLIENT_COUNT = 256


def check_uploads(cluster: Cluster, has_trigger: bool) -> str:
    client, body, outcomes = cluster.get_client(), generate_bytes(8 * KIB), Counter()
    cluster.proxies[0].set_faults(link_mbit_per_second=10)
    time.sleep(0.5)
    end_time = time.monotonic() + 12

    def put_tiles(index: int) -> None:
        while time.monotonic() < end_time:
            outcomes[get_outcome(client.send_request("PUT", f"tile-{index}", body=body))] += 1

    map_concurrently(put_tiles, range(CLIENT_COUNT if has_trigger else 32), CLIENT_COUNT)
    check_promise(set(outcomes) <= {SUCCESS, "SlowDown"}, f"outcomes: {dict(outcomes)}; expected {SUCCESS} or SlowDown")
    return str(dict(outcomes))


run_reproduction(check_uploads)
