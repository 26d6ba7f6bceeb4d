"""One key that answers 503 after a failed PUT makes every listing that reaches it fail.

Trigger: an overwrite of one key fails with 9 markers and 9 fragments, because 3 disks are lost before its commit.
Without the trigger 2 disks are lost.
Expected: the bucket's other 200 objects, which are intact, can be listed. The key exists in both of its possible versions.
Observed: with all 14 servers up, the listing gets 503 on every retry, and the error does not name the key.
"""
import time

from botocore.exceptions import ClientError

from cluster import Cluster
from history_support import lose_disks_before_commit, poll_object
from reproduction import check_promise, run_reproduction
from support import generate_bytes

KEY = "layer/0100-large"


def check_listing(cluster: Cluster, has_trigger: bool) -> None:
    client = cluster.get_client(1)
    objects = {f"layer/{index:04}": b"tile" for index in range(200)}
    client.put_objects({**objects, KEY: generate_bytes(140_000, "old")})
    # The loss must fall between the PUT's land and its commit, which a busy machine can miss.
    for attempt in range(4 if has_trigger else 1):
        cluster.wait_for_repair()
        lose_disks_before_commit(cluster, KEY, generate_bytes(140_000, attempt), 3 if has_trigger else 2, commit_succeeds=False)
        if poll_object(client, KEY, 20).status == 503:
            break
    client.assert_objects(objects, "the other objects")
    results: list[str] = []
    for _ in range(5):
        try:
            if set(objects) <= set(client.list_entries(Prefix="layer/")):
                return
            results.append("keys are missing")
        except ClientError as error:
            results.append(str(error))
        time.sleep(4)
    status = client.send_request("GET", KEY).status
    check_promise(False, f"5 listings in 20 s failed, and GET of {KEY!r} has status {status}: {set(results)}")


run_reproduction(check_listing, "--proxy-cache-size=0")
