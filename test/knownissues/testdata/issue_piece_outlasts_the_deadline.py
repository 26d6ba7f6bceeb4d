"""Uploads get 503 on a link that needs more than a deadline for one piece.

Trigger: a client PUTs an object of three pieces at 5 Mbit/s.
Expected: it succeeds, or is shed with SlowDown.
Observed: it gets 503 ServiceUnavailable, because no server acknowledges anything for 5 s.
Without the trigger the link has 20 Mbit/s.
"""
import time

import client as client_module
from cluster import Cluster
from proxy_support import SUCCESS, get_outcome
from reproduction import check_promise, run_reproduction
from support import generate_bytes

client_module.REQUEST_TIMEOUT_SECONDS = 300


def check_upload(cluster: Cluster, has_trigger: bool) -> str:
    client = cluster.get_client()
    cluster.proxies[0].set_faults(link_mbit_per_second=5 if has_trigger else 20)
    time.sleep(1)
    outcome = get_outcome(client.send_request("PUT", "layer", body=generate_bytes(7_800_000)))
    check_promise(outcome in (SUCCESS, "SlowDown"), f"outcome: {outcome}; expected {SUCCESS} or SlowDown")
    return outcome


run_reproduction(check_upload)
