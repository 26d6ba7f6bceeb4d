"""A lag below 1 s or an outage of the control plane permits no refusal.

Proxy 1 does not reach the control plane, and all replies take 900 ms. Trigger: other buckets are created on proxy 0.
Expected: each conditional PUT gets 200. Observed: some get 503.
"""
import collections
import signal
import threading
import time

from cluster import Cluster
from reproduction import check_promise, run_reproduction


def check_conditional_puts(cluster: Cluster, has_trigger: bool) -> None:
    keys, proxy = [f"key-{index}" for index in range(6)], cluster.proxies[1]
    cluster.get_client().put_objects(dict.fromkeys(keys, b"data"))
    cluster.kill_processes([proxy], signal.SIGTERM)
    proxy.argv[proxy.argv.index("--control") + 1] = f"127.0.0.1:{cluster.base_port + 63}"  # No process listens on this port.
    cluster.start_processes([proxy])
    for server in cluster.servers:
        server.set_faults(reply_delay_ms=900)
    time.sleep(4)
    statuses, deadline = collections.Counter[int](), time.monotonic() + 40

    def send_puts(key: str) -> None:
        while time.monotonic() < deadline and 503 not in statuses:
            status = cluster.get_client(1).send_request("PUT", key, {"If-Match": "*"}, b"new").status
            statuses[status] += 1

    threads = [threading.Thread(target=send_puts, args=(key,)) for key in keys]
    for thread in threads:
        thread.start()
        time.sleep(0.7)
    while has_trigger and time.monotonic() < deadline and 503 not in statuses:
        cluster.get_client().s3.create_bucket(Bucket=f"other-{time.time_ns()}")
    for thread in threads:
        thread.join()
    assert set(statuses) <= {200, 503}, statuses
    check_promise(503 not in statuses, f"statuses={dict(statuses)}")


run_reproduction(check_conditional_puts, "--partitions=16")
