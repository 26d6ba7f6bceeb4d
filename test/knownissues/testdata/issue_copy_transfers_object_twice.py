"""An object without room for its ETag record is transferred twice in each run, and reported once.

Trigger: a multipart object with a long key and 7 KB of headers. Without the trigger its key is short. A loopback relay counts the bytes from the source.
"""
import contextlib
import socket
import threading
from urllib.parse import urlsplit

from client import BUCKET
from cluster import Cluster
from connectors_support import run_copy
from reproduction import check_promise, run_reproduction
from support import MIB


def check_transfers(cluster: Cluster, has_trigger: bool) -> str:
    client, port, sizes = cluster.get_client(), cluster.base_port + 395, []
    client.s3.create_bucket(Bucket="backup")
    client.put_multipart_object("\u00e8" * (510 if has_trigger else 1), bytes(10 * MIB), 5 * MIB, CacheControl="c" * 5000,
                                Metadata={f"m{index:03}": "v" * 12 for index in range(90)})
    listener = socket.create_server(("127.0.0.1", port))

    def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sizes.append(len(data))
                destination.sendall(data)

    def accept_connections() -> None:
        while True:
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", urlsplit(client.endpoint).port))
            for arguments in (pair, pair[::-1]):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    result = run_copy(cluster, f"http://127.0.0.1:{port}/{BUCKET}", f"{client.endpoint}/backup")
    summary = f"{sum(sizes) / MIB:.1f} MiB read for an object of 10 MiB; status {result.returncode}: {result.stdout[-200:]}"
    check_promise(sum(sizes) < 15 * MIB, summary)
    return summary


run_reproduction(check_transfers)
