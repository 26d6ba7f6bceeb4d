"""Last-Modified goes back when a Complete is retried after its proxy's crash and a conditional PUT of the key.

Trigger: a proxy is killed while 96 Completes are at different steps. 12 s later each key that is unchanged gets a conditional
PUT, and then the same Complete. Without the trigger there is no PUT.
Expected: the object is no older than its predecessor. Observed: it has the date of the first attempt.
"""
import contextlib
import time
from email.utils import parsedate_to_datetime

from cluster import Cluster
from history_support import inject_faults
from reproduction import check_promise, run_reproduction
from support import map_concurrently

KEYS = [f"layer-{index}" for index in range(96)]


def check_dates(cluster: Cluster, has_trigger: bool) -> str:
    first, second = cluster.clients

    def prepare_upload(key: str) -> tuple[str, bytes, str]:
        etag, upload_id = first.put_object(key, b"base"), first.create_upload(key)
        part = f"<Part><PartNumber>1</PartNumber><ETag>{first.upload_part(key, upload_id, 1, b'layer')}</ETag></Part>"
        return etag, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode(), f"uploadId={upload_id}"

    uploads = dict(zip(KEYS, map_concurrently(prepare_upload, KEYS)))
    with inject_faults(cluster.servers, reply_delay_ms=200), contextlib.ExitStack() as connections:
        for key, (_, document, query) in uploads.items():
            first.start_request(connections.enter_context(contextlib.closing(first.open_connection())), "POST", key, {}, document, query)
            time.sleep(0.008)
        time.sleep(1.9)
        cluster.kill_processes(cluster.proxies[:1])
    time.sleep(12)

    def measure_regression(key: str) -> float:
        etag, document, query = uploads[key]
        if has_trigger:
            second.send_request("PUT", key, {"If-Match": etag}, b"replacement")
        before = second.send_request("HEAD", key)
        second.send_request("POST", key, {}, document, query)
        after = second.send_request("HEAD", key)
        if before.status != 200 or after.status != 200:
            return 0
        return (parsedate_to_datetime(before.headers["Last-Modified"]) - parsedate_to_datetime(after.headers["Last-Modified"])).total_seconds()

    count = sum(seconds > 1 for seconds in map_concurrently(measure_regression, KEYS, len(KEYS)))
    check_promise(count == 0, f"Last-Modified of {count} objects went back by over 1 s")
    return ""


run_reproduction(check_dates)
