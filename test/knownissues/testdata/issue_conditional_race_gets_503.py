"""Conditional PUTs that overlap an unconditional one get 503 without any fault.

Trigger: two clients send PUTs with If-Match: * through different proxies, while a third sends plain PUTs of the key.
Without the trigger only one client sends conditional PUTs, and nobody else writes.
Expected: no 503, since all servers are up. Observed: 503 "the outcome of the conditional write is unknown".
"""
import contextlib
from collections import Counter

from cluster import Cluster
from reproduction import check_promise, run_reproduction
from support import map_concurrently, repeat_in_background

REQUEST_COUNT = 500


def check_statuses(cluster: Cluster, has_trigger: bool) -> None:
    client = cluster.get_client()
    client.put_object("tile", b"first")

    def send_conditional_puts(index: int) -> list[int]:
        return [cluster.get_client(index).send_request("PUT", "tile", {"If-Match": "*"}, b"conditional").status for _ in range(REQUEST_COUNT)]

    with repeat_in_background(lambda _: client.put_object("tile", b"plain")) if has_trigger else contextlib.nullcontext():
        statuses = Counter(sum(map_concurrently(send_conditional_puts, [0, 1] if has_trigger else [0]), []))
    check_promise(statuses[503] == 0, f"the conditional PUTs have the statuses {dict(statuses)}")


run_reproduction(check_statuses)
