"""Starts an `ecstore dev` cluster and injects process and disk faults."""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import urllib.request
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from client import BUCKET, Client
from support import wait_until


def read_process_state(pid: object) -> tuple[str | None, str | None]:
    """Returns the state letter and the start time of a process, or None for both if it does not exist."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None, None
    return fields[0], fields[19]


@dataclass
class Process:
    role: str
    name: str
    pid: int | None
    data_directory: Path
    argv: list[str]
    environment: dict[str, str]
    log_path: Path

    def __setattr__(self, name: str, value: object) -> None:
        """Records the start time with each pid, because the kernel reuses pids."""
        super().__setattr__(name, value)
        if name == "pid":
            self.start_ticks = read_process_state(value)[1]

    def get_flag(self, flag: str) -> str:
        return self.argv[self.argv.index(flag) + 1]

    def is_running(self) -> bool:
        """A zombie counts as running until its last thread has exited and released the files and ports."""
        state, start_ticks = read_process_state(self.pid)
        if state is None or start_ticks != self.start_ticks:
            return False
        try:
            return state != "Z" or len(os.listdir(f"/proc/{self.pid}/task")) > 1
        except (FileNotFoundError, ProcessLookupError):
            return False

    def send_signal(self, signal_number: int) -> None:
        if self.pid is not None and self.is_running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)

    def spawn_command(self) -> None:
        with self.log_path.open("ab") as log:
            redirections = [(os.POSIX_SPAWN_DUP2, log.fileno(), descriptor) for descriptor in (1, 2)]
            self.pid = os.posix_spawn(self.argv[0], self.argv, {**os.environ, **self.environment},
                                      file_actions=redirections, setsid=True)

    def fetch_admin_page(self, path: str) -> str:
        with urllib.request.urlopen(f"http://{self.get_flag('--admin-address')}{path}", timeout=10) as response:
            return str(response.read().decode())

    def is_ready(self) -> bool:
        assert self.is_running(), f"{self.name} exited: {self.log_path.read_text()[-300:]}"
        try:
            self.fetch_admin_page("/readyz")
        except OSError:
            return False
        return True

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.fetch_admin_page("/status")) or {}

    def erase_data(self) -> None:
        shutil.rmtree(self.data_directory)
        self.data_directory.mkdir()

    def set_faults(self, **settings: object) -> None:
        """Replaces the process's --fault-file and makes it reload that file."""
        path = Path(self.get_flag("--fault-file"))
        path.parent.mkdir(exist_ok=True)
        path.with_suffix(".new").write_text(json.dumps(settings))
        path.with_suffix(".new").replace(path)
        self.send_signal(signal.SIGUSR1)


class Cluster:
    def __init__(self, binary: Path, directory: Path, base_port: int) -> None:
        self.binary = binary
        self.directory = directory / "cluster"
        self.base_port = base_port
        self.launcher: subprocess.Popen[bytes] | None = None
        self.processes: list[Process] = []
        self.clients: list[Client] = []
        self.mount_points: list[Path] = []

    @property
    def servers(self) -> list[Process]:
        return [process for process in self.processes if process.role == "storage"]

    @property
    def proxies(self) -> list[Process]:
        return [process for process in self.processes if process.role == "proxy"]

    def get_client(self, index: int = 0) -> Client:
        return self.clients[index % len(self.clients)]

    def launch_processes(self, dev_flags: Sequence[str]) -> None:
        """Starts 14 storage servers and 2 proxies, and creates BUCKET."""
        log_path = self.directory.with_name("launcher.log")
        with log_path.open("wb") as log:
            self.launcher = launcher = subprocess.Popen(
                [str(self.binary), "dev", f"--dir={self.directory}", f"--base-port={self.base_port}", "--nodes=14",
                 "--proxies=2", *dev_flags], stdout=log, stderr=log, start_new_session=True)
        wait_until(lambda: (self.directory / "cluster.json").exists() or launcher.poll() is not None, 90, "cluster.json")
        assert launcher.poll() is None, f"ecstore dev exited: {log_path.read_text()[-300:]}"
        description = self.load_cluster_file()
        self.clients = [Client(endpoint, description["region"], description["access_key"], description["secret_key"])
                        for endpoint in description["endpoints"]]
        self.get_client().s3.create_bucket(Bucket=BUCKET)

    def load_cluster_file(self) -> dict[str, Any]:
        """Reads cluster.json and adds the processes that are not yet known."""
        description: dict[str, Any] = json.loads((self.directory / "cluster.json").read_text())
        known_names = {process.name for process in self.processes}
        self.processes += [
            Process(entry["role"], entry["id"], entry["pid"], Path(entry["data_directory"]), entry["argv"],
                    entry["env"] or {}, self.directory / "logs" / f"{entry['id']}.log")
            for entry in description["processes"] if entry["id"] not in known_names]
        return description

    def release_resources(self) -> None:
        self.kill_processes(self.processes)
        if self.launcher is not None:
            self.launcher.terminate()
            self.launcher.wait()
        for mount_point in self.mount_points:
            subprocess.run(["umount", mount_point], check=True)

    def kill_processes(self, processes: Sequence[Process], signal_number: int = signal.SIGKILL) -> None:
        for process in processes:
            process.send_signal(signal_number)
        wait_until(lambda: not any(process.is_running() for process in processes), 60, "process exit")
        for process in processes:
            process.pid = None

    def start_processes(self, processes: Sequence[Process]) -> None:
        """Returns when the processes are ready, which is before storage servers have caught up."""
        for process in processes:
            process.spawn_command()
        wait_until(lambda: all(process.is_ready() for process in processes), 60, "/readyz after a start")

    def run_command(self, *arguments: str, timeout_seconds: int = 180) -> str:
        """Runs an operator command, requires exit status 0, and returns its standard output."""
        label = f"ecstore {' '.join(arguments)}"
        try:
            result = subprocess.run([str(self.binary), *arguments, f"--dir={self.directory}"],
                                    capture_output=True, text=True, timeout=timeout_seconds)
        except subprocess.TimeoutExpired as error:
            raise AssertionError(f"timeout after {timeout_seconds} s: {label}: {(error.stderr or b'')[-200:]!r}") from None
        assert result.returncode == 0, f"{label}: exit status {result.returncode}: {result.stderr[-300:]}"
        return result.stdout

    def wait_for_repair(self) -> None:
        self.run_command("repair", "status", "--wait")

    def wait_for_complete_keys(self) -> None:
        """Waits until every server has its home fragments, also of writes that are too recent for the repair backlog."""
        wait_until(lambda: all(server.get_status()["incomplete_keys"] == 0 for server in self.servers), 60, "incomplete_keys=0")
