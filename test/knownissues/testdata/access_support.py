"""Measures the memory of a process."""
from pathlib import Path

from cluster import Process
from support import KIB


def get_peak_resident_bytes(process: Process) -> int:
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) * KIB for line in lines if line.startswith("VmHWM:"))
