"""After a forced index rebuild of all 14 servers, every read gets 503, although no data is lost.

Without the trigger the servers only restart.
"""
import time

from cluster import Cluster
from reproduction import check_promise, run_reproduction


def check_read(cluster: Cluster, has_trigger: bool) -> None:
    client = cluster.get_client()
    client.put_object("tile", b"tile")
    cluster.kill_processes(cluster.servers)
    for server in cluster.servers if has_trigger else []:
        (server.data_directory / "store" / "REBUILD").touch()
    cluster.start_processes(cluster.servers)
    deadline = time.monotonic() + 30
    while (status := client.send_request("GET", "tile").status) == 503 and time.monotonic() < deadline:
        time.sleep(0.5)
    assert status in (200, 503), f"GET has status {status}"
    check_promise(status == 200, "GET has status 503 after 30 s")


run_reproduction(check_read)
