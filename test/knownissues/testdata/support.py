"""Assertions, polling, concurrency and test data."""
import contextlib
import hashlib
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

KIB = 1 << 10
MIB = 1 << 20
Item = TypeVar("Item")
Result = TypeVar("Result")


def generate_bytes(size: int, seed: object = 0) -> bytes:
    return random.Random(f"{size}/{seed}").randbytes(size)


def describe_value(value: object) -> str:
    if isinstance(value, bytes) and len(value) > 40:
        return f"{len(value)} bytes with SHA-256 {hashlib.sha256(value).hexdigest()[:12]}"
    return repr(value)[:180]


def assert_equal(actual: object, expected: object, label: str) -> None:
    if actual != expected:
        raise AssertionError(f"{label}: got {describe_value(actual)}, expected {describe_value(expected)}")


def wait_until(predicate: Callable[[], bool], timeout_seconds: float, label: str) -> float:
    """Polls `predicate` and returns the elapsed seconds."""
    start_time = time.monotonic()
    while not predicate():
        assert time.monotonic() - start_time < timeout_seconds, f"timeout after {timeout_seconds} s: {label}"
        time.sleep(0.2)
    return time.monotonic() - start_time


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item], thread_count: int = 8) -> list[Result]:
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


@contextlib.contextmanager
def repeat_in_background(*steps: Callable[[int], object], max_iterations: int = 100_000) -> Iterator[None]:
    """Calls each step with 0, 1, ... in its own thread until the block ends, then re-raises the first exception."""
    stop_event = threading.Event()

    def repeat_step(step: Callable[[int], object]) -> None:
        for iteration in range(max_iterations):
            if stop_event.is_set():
                return
            step(iteration)

    with ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, step) for step in steps]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()
