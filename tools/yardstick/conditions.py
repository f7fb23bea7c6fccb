"""What the machine was like during a run. A virtual machine's host and its disk can each double the tail."""

import mmap
import os
import statistics
import tempfile
import time
from pathlib import Path

BLOCK = 4096
SYNCS = 200


def stolen_seconds() -> float:
    """How long this machine's processors have waited for the host's, in all."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def sync_milliseconds(folder: str | Path) -> list[float]:
    """Times small synced writes into a prewritten file, as a journal makes them."""
    times = []
    with tempfile.NamedTemporaryFile(dir=folder) as file, mmap.mmap(-1, BLOCK) as block:
        file.write(bytes(BLOCK * SYNCS))
        file.flush()
        os.fsync(file.fileno())
        with open(os.open(file.name, os.O_WRONLY | os.O_DSYNC), "wb", buffering=0) as journal:
            for _ in range(SYNCS):
                began = time.monotonic()
                journal.write(block)
                times.append((time.monotonic() - began) * 1000)
    return times


class Conditions:
    """Make one just before a run, and print it after."""

    def __init__(self, folder: str | Path) -> None:
        self.syncs = statistics.quantiles(sync_milliseconds(folder), n=100)
        self.began, self.stolen = time.monotonic(), stolen_seconds()

    def __str__(self) -> str:
        cores = (stolen_seconds() - self.stolen) / (time.monotonic() - self.began)
        return f"steal {cores:.2f} cores, idle sync p50 {self.syncs[49]:.2f} p99 {self.syncs[98]:.2f} ms"
