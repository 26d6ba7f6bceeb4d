"""Runs MinIO and `ecstore copy` against a cluster."""
import contextlib
import json
import os
import socket
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from cluster import Cluster
from support import wait_until

PROJECT_DIRECTORY = Path(os.environ.get("PROJECT_DIRECTORY", "."))


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_server(argv: Sequence[str], port: int, log_path: Path, environment: Mapping[str, str] | None = None) -> Iterator[str]:
    """Yields the endpoint of a server process once it listens on `port`."""
    with log_path.open("ab") as log:
        process = subprocess.Popen(argv, stdout=log, stderr=log, env={**os.environ, **(environment or {})})
    try:
        wait_until(lambda: process.poll() is not None or is_listening(port), 60, f"{argv[0]} on port {port}")
        assert process.poll() is None, f"{argv[0]} exited: {log_path.read_text()[-400:]}"
        yield f"http://127.0.0.1:{port}"
    finally:
        process.kill()
        process.wait()


def read_credentials(cluster: Cluster) -> tuple[str, str]:
    description = json.loads((cluster.directory / "cluster.json").read_text())
    return description["access_key"], description["secret_key"]


def format_copy_environment(cluster: Cluster) -> dict[str, str]:
    """Returns the environment of `ecstore copy` with the cluster's key for both locations."""
    access_key, secret_key = read_credentials(cluster)
    variables = {"AWS_ACCESS_KEY_ID": access_key, "AWS_SECRET_ACCESS_KEY": secret_key}
    return {**os.environ, **variables, **{f"SOURCE_{name}": value for name, value in variables.items()}}


def run_copy(cluster: Cluster, *arguments: str, **variables: str) -> subprocess.CompletedProcess[str]:
    """Runs `ecstore copy` with additional environment `variables`. Standard error is merged into standard output."""
    return subprocess.run([str(cluster.binary), "copy", *arguments], env={**format_copy_environment(cluster), **variables},
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=300)


def run_minio(cluster: Cluster) -> contextlib.AbstractContextManager[str]:
    """Starts MinIO with one drive and the cluster's access key."""
    directory, port = cluster.directory.with_name("minio"), cluster.base_port + 392
    directory.mkdir()
    access_key, secret_key = read_credentials(cluster)
    argv = ["minio", "server", f"--address=127.0.0.1:{port}", f"--console-address=127.0.0.1:{port + 1}", str(directory / "data")]
    environment = {"MINIO_ROOT_USER": access_key, "MINIO_ROOT_PASSWORD": secret_key, "MINIO_BROWSER": "off", "HOME": str(directory)}
    return run_server(argv, port, directory / "error.log", environment)
