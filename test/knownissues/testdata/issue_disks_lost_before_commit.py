"""A PUT commits a version that cannot be rebuilt, and retires the readable older one.

Trigger: 2 servers refuse their fragments, and 3 of the other 12 lose their disks between their land and the commit.
Without the trigger 2 lose their disks.
Expected: a later GET returns the new version, or the old one if the PUT has failed.
Observed: the PUT gets 200, and GET answers 503 until the key is overwritten.
"""
from cluster import Cluster
from history_support import lose_disks_before_commit, poll_object
from reproduction import check_promise, run_reproduction
from support import generate_bytes

# Objects above 128 KiB have no whole copy.
OLD, NEW = generate_bytes(140_000, "old"), generate_bytes(140_000, "new")


def check_object(cluster: Cluster, has_trigger: bool) -> str:
    cluster.get_client().put_object("tile", OLD)
    cluster.wait_for_complete_keys()
    status = lose_disks_before_commit(cluster, "tile", NEW, 3 if has_trigger else 2, commit_succeeds=True)
    response = poll_object(cluster.get_client(1), "tile", 40)
    summary = f"the PUT has status {status}, and the last GET {response.status}"
    check_promise(response.body == NEW or response.body == OLD and status != 200, f"{summary}, 40 s after all servers have returned")
    return summary


run_reproduction(check_object, "--proxy-cache-size=0")
