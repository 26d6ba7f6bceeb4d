"""With wrong server clocks, a failed DELETE replaces a PUT that began 3 s later and was acknowledged.

Trigger: the servers' clocks are 60 s ahead while a DELETE gets 503 after 4 servers have stored it, and are then corrected.
While those 4 are paused, an unconditional PUT succeeds. They resume. Without the trigger the clocks are right.
Expected: every later GET returns the bytes of that PUT.
Observed: GET answers 404.
"""
import time

from client import Response
from cluster import Cluster
from history_support import hide_failed_change
from reproduction import check_promise, run_reproduction


def check_object(cluster: Cluster, has_trigger: bool) -> None:
    first, second = cluster.get_client(0), cluster.get_client(1)
    first.put_object("tile", b"old")
    cluster.wait_for_complete_keys()

    def send_delete() -> Response:
        for index, server in enumerate(cluster.servers):
            server.set_faults(disk_full=index >= 4, clock_skew_ms=60_000 if has_trigger else 0)
        time.sleep(0.3)
        response = first.send_request("DELETE", "tile")
        for server in cluster.servers[:4]:
            server.set_faults()
        return response

    with hide_failed_change(cluster, send_delete):
        second.put_object("tile", b"new")
    for _ in range(40):
        time.sleep(0.5)
        response = second.send_request("GET", "tile")
        check_promise(response.body == b"new", f"GET has status {response.status}, expected 200 with b'new'")


run_reproduction(check_object)
