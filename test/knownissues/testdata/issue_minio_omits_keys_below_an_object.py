"""A migration from MinIO exits 0 without the objects whose keys continue another object's key after a slash.

Trigger: MinIO holds the object "14" (a directory marker without a slash) besides "14/0/0.png". It serves both, but lists only "14".
Expected: the run copies the tiles, or exits 1 and names "14" (docs/user/migration.md: "When it exits with status 0, switch the clients").
Observed: "0 failed", exit status 0, and ecstore has none of the tiles.
Without the trigger the marker is "14/".
"""
from client import BUCKET, Client
from cluster import Cluster
from connectors_support import read_credentials, run_copy, run_minio
from reproduction import check_promise, run_reproduction
from support import wait_until

TILES = {f"14/0/{index}.png": b"tile %d" % index for index in range(20)}


def check_migration(cluster: Cluster, has_trigger: bool) -> None:
    destination = cluster.get_client()
    with run_minio(cluster) as endpoint:
        source = Client(endpoint, "us-east-1", *read_credentials(cluster))
        wait_until(lambda: source.send_request("PUT", "").status == 200, 60, "CreateBucket in MinIO")
        source.put_objects(TILES)
        source.put_object("14" if has_trigger else "14/", b"")
        source.assert_objects(TILES, "MinIO")
        result = run_copy(cluster, "--delete", f"{endpoint}/{BUCKET}", f"{destination.endpoint}/{BUCKET}")
    missing_keys = TILES.keys() - set(destination.list_entries())
    assert has_trigger or result.returncode == 0, result.stdout
    check_promise(result.returncode != 0 or not missing_keys,
                  f"exit status 0 ({result.stdout.strip()}), but {len(missing_keys)} of {len(TILES)} tiles are missing")


run_reproduction(check_migration)
