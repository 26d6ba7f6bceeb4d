"""A failed DELETE removes a conditional PUT that began 1.3 s later and was acknowledged.

Trigger: twice, a DELETE gets 503 after 4 servers have stored it, and a conditional PUT succeeds while those are paused.
Two other servers then reply 50 ms late. Without the trigger the PUTs begin 3.3 s after the failures.
Expected: every GET returns the last PUT. Observed: 404.
"""
import signal
import time

from cluster import Cluster, Process
from history_support import inject_faults
from reproduction import check_promise, run_reproduction
from support import assert_equal, map_concurrently


def check_reads(cluster: Cluster, has_trigger: bool) -> str:
    client = cluster.get_client()
    keys = [f"tile-{index}" for index in range(20)]
    etags = dict(zip(keys, map_concurrently(lambda key: client.put_object(key, b"first"), keys)))
    cluster.wait_for_complete_keys()

    def overtake_delete(holders: list[Process], body: bytes) -> None:
        with inject_faults([server for server in cluster.servers if server not in holders], disk_full=True):
            for key in keys:
                assert_equal(client.send_request("DELETE", key).status, 503, "status of DELETE")
            time.sleep(0.3)
            for server in holders:
                server.send_signal(signal.SIGSTOP)
        time.sleep(1 if has_trigger else 3)
        for key in keys:
            response = client.send_request("PUT", key, {"If-Match": etags[key]}, body)
            assert_equal(response.status, 200, "status of the conditional PUT")
            etags[key] = response.headers["ETag"]
        for server in holders:
            server.send_signal(signal.SIGCONT)
        time.sleep(1)

    overtake_delete(cluster.servers[:4], b"second")
    overtake_delete(cluster.servers[4:8], b"third")
    with inject_faults(cluster.servers[12:], reply_delay_ms=50):
        for key in keys * 5:
            client.send_request("GET", key)
    time.sleep(1)
    lost_count = sum(client.send_request("GET", key).status == 404 for key in keys)
    summary = f"{lost_count} of {len(keys)} acknowledged conditional PUTs are deleted after the lag has ended"
    check_promise(lost_count == 0, summary)
    return summary


run_reproduction(check_reads)
