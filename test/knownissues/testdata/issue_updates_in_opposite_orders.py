"""Two reads see a tag update and a concurrent header update in opposite orders.

Trigger: no fault. One client updates the tags of a key, another its headers, each with a counter, and readers send HEAD.
Without the trigger one client makes both kinds of update in turn.
Expected: the states that are read form one sequence, so no two have one counter higher and the other lower.
Observed: one HEAD has newer tags and older headers than another.
"""
import itertools
import time

from cluster import Cluster
from history_support import send_self_copy, send_tags
from reproduction import check_promise, run_reproduction
from support import repeat_in_background

DURATION_SECONDS = 60


def check_order(cluster: Cluster, has_trigger: bool) -> str:
    cluster.get_client().put_object("tile", b"bytes", Tagging="render=-1", Metadata={"render": "-1"})
    states: set[tuple[int, int]] = set()

    def update_tags(counter: int) -> None:
        send_tags(cluster.get_client(0), "tile", str(counter))

    def update_headers(counter: int) -> None:
        if not has_trigger:
            update_tags(counter)
        send_self_copy(cluster.get_client(1), "tile", {"x-amz-metadata-directive": "REPLACE", "x-amz-meta-render": str(counter)})

    def read_state(iteration: int) -> None:
        response = cluster.get_client(iteration).send_request("HEAD", "tile")
        if response.status == 200:
            states.add((int(response.headers["X-Ecstore-Tagging"].partition("=")[2]), int(response.headers["x-amz-meta-render"])))

    with repeat_in_background(update_headers, *[update_tags] * has_trigger, *[read_state] * 6):
        for _ in range(DURATION_SECONDS):
            time.sleep(1)
            inversions = [pair for pair in itertools.pairwise(sorted(states.copy())) if pair[0][1] > pair[1][1]]
            check_promise(not inversions, f"two HEADs have the (tags, headers) counters {inversions[:1]}")
    return f"{len(states)} states"


run_reproduction(check_order)
