"""Concurrent PUTs to nearly full disks all get 503 for as long as they continue.

Trigger: 12 clients write to disks of 24 MiB without a pause. Without the trigger they pause for 10 s after each batch with a 503.
Expected: a PUT succeeds, or gets 507 once the disks are full.
Observed: the fragments of refused PUTs take the space that compaction frees, so no PUT finds room on enough servers at once.
It needs the permission to mount a tmpfs.
"""
import collections
import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from reproduction import check_promise, run_reproduction

BODY = os.urandom(150_000)
BATCH_SIZE, DURATION_SECONDS, PAUSE_SECONDS = 100, 15, 10


def count_statuses(cluster: Cluster, has_trigger: bool) -> collections.Counter[int]:
    """Returns the statuses of the PUTs after the first batch with a refusal."""
    client, keys = cluster.get_client(), map(str, itertools.count())
    statuses: collections.Counter[int] = collections.Counter()
    with ThreadPoolExecutor(12) as executor:
        def send_batch() -> list[int]:
            batch = list(executor.map(lambda key: client.send_request("PUT", key, {}, BODY).status, itertools.islice(keys, BATCH_SIZE)))
            if 503 in batch and not has_trigger:
                time.sleep(PAUSE_SECONDS)
            return batch

        while set(send_batch()) == {200}:
            pass
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            statuses.update(send_batch())
    return statuses


def check_refusals(cluster: Cluster, has_trigger: bool) -> str:
    cluster.kill_processes(cluster.servers, signal.SIGTERM)
    with contextlib.ExitStack() as mounts:
        for server in cluster.servers:
            original_directory = server.data_directory.rename(f"{server.data_directory}.original")
            server.data_directory.mkdir()
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "tmpfs", server.data_directory], check=False).returncode != 0:
                return "not tested: the mount of a tmpfs failed"
            mounts.callback(subprocess.run, ["umount", "--lazy", server.data_directory], check=True)
            shutil.copytree(original_directory, server.data_directory, dirs_exist_ok=True)
        cluster.start_processes(cluster.servers)
        cluster.wait_for_repair()
        statuses = count_statuses(cluster, has_trigger)
    detail = f"statuses after the first refusal: {dict(statuses)}"
    check_promise(statuses[503] < 0.9 * statuses.total(), detail)
    return detail


run_reproduction(check_refusals, "--partitions=32", "--storage-env=GOMAXPROCS=2")
