"""Go's producers attach again and again while they have sends queued. Nothing may be stored twice, out of order, or not at all."""

import os
import re

from harness import CONTROL, PROCESSES, PROGRAMS, by_name, http, require, wait_until

SECONDS = 300
PORT, HTTP_PORT = 20_000, 20_010


def reattach(folder, *flags):
    """The program stands between its producers and the broker, on the two ports after the broker's."""
    with open(folder / "broker.log", "w") as log, open(folder / "frames.log", "w") as frames:
        options = ["--dir", folder / "data", "--port", PORT, "--http-port", HTTP_PORT, "--advertise", "127.0.0.1"]
        PROCESSES.start([os.environ["LEDGERLINE"], "standalone", *options], stdout=log, stderr=log)
        require(wait_until(lambda: http(f"http://127.0.0.1:{HTTP_PORT}/ready")[0] == 200, 60), "the broker did not get ready")
        command = [PROGRAMS / "go-reattach", "-port", PORT, "-for", "10s", *flags, *["-cut-for", "1ns"] * CONTROL]
        is_correct, said = PROCESSES.run(command, SECONDS - 30, frames)
    require(re.match(r"sent [1-9]", said), "the program gave no verdict; see frames.log")
    return is_correct, said


def through_cuts(folder):
    """Connections are cut, some in the middle of an attach."""
    return reattach(folder, "-size", 1_000_000)


def through_unloads(folder):
    return reattach(folder, "-size", 1_000_000, *[] if CONTROL else ["-unload", f"127.0.0.1:{HTTP_PORT}"])


def after_timeouts(folder):
    """Each new connection stalls, so that repeated attaches time out."""
    return reattach(folder, "-stall", "1s", "-producers", 1, "-pending", 100, "-size", 400_000)


def among_chunks(folder):
    return reattach(folder, "-producers", 12, "-pending", 300, "-size", 300_000, "-chunk", 4000, "-slow", "100us", "-cut-for", "4s")


CASES = by_name(through_cuts, through_unloads, after_timeouts, among_chunks)
