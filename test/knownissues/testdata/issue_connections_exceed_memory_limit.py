"""A proxy exceeds its soft memory limit when nearly all its connections have a request in progress.

Trigger: 16,000 connections each read a tile again and again, with a head of 15 KiB.
Expected: the proxy stays within its limit, which is 448 MiB without a cache.
Observed: it takes more, because no budget counts the head, the stack and the buffers of a connection.
Without the trigger there are 500 connections.
"""
import json
import resource
import socket
from collections import Counter
from http.client import HTTPResponse
from urllib.parse import urlsplit

from access_support import get_peak_resident_bytes
from client import BUCKET
from cluster import Cluster
from reproduction import check_promise, run_reproduction
from support import KIB, MIB, generate_bytes

MEMORY_LIMIT = 448 * MIB
TILE_COUNT = 200
ROUND_COUNT = 5


def check_memory(cluster: Cluster, has_trigger: bool) -> str:
    client, statuses = cluster.get_client(), Counter()
    statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{BUCKET}/*"}
    client.s3.put_bucket_policy(Bucket=BUCKET, Policy=json.dumps({"Version": "2012-10-17", "Statement": [statement]}))
    for index in range(TILE_COUNT):
        client.put_object(str(index), generate_bytes(16 * KIB))
    # Another source address leaves the ports of 127.0.0.1 to other tests.
    connections = [socket.create_connection(("127.0.0.1", urlsplit(client.endpoint).port), 60, (f"127.0.1.{1 + index % 200}", 0))
                   for index in range(16_000 if has_trigger else 500)]
    for _ in range(ROUND_COUNT):
        for index, connection in enumerate(connections):
            connection.sendall(f"GET /{BUCKET}/{index % TILE_COUNT} HTTP/1.1\r\nHost: 127.0.0.1\r\nCookie: {'c' * 15 * KIB}\r\n".encode())
        for connection in connections:
            connection.sendall(b"\r\n")
        for connection in connections:
            response = HTTPResponse(connection)
            response.begin()
            response.read()
            statuses[response.status] += 1
    peak_bytes = get_peak_resident_bytes(cluster.proxies[0])
    summary = f"peak_bytes={peak_bytes}, limit={MEMORY_LIMIT}, statuses: {dict(statuses)}"
    check_promise(peak_bytes <= MEMORY_LIMIT, summary)
    return summary


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run_reproduction(check_memory, "--proxy-cache-size=0", "--proxy-env=GOMAXPROCS=2", "--storage-env=GOMAXPROCS=2")
