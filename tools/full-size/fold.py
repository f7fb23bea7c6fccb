"""fold.py PERF_DATA: prints, as JSON, the seconds that each kind of thread spent on each activity, on its core and off it.

Time on a core comes from samples of the stack. Time off it is exact: it runs from each switch out to the next switch in, and is
charged to the stack at which the thread left.
"""

import collections
import json
import re
import subprocess
import sys
from collections.abc import Iterator
from typing import NamedTuple

# The first pattern that matches any frame of a stack names the activity.
ON_CORE = {
    "disk": r"vfs_fsync|do_fsync|ext4|xfs_|iomap|blk|fadvise|filemap_|sync_file_range",
    "sending": r"sock_sendmsg|sys_sendto|sock_write_iter|tcp_sendmsg",
    "receiving": r"sock_recvmsg|sys_recvfrom|sock_read_iter|tcp_recvmsg|net_rx_action",
    "polling": r"epoll|ep_poll",
    "other kernel": r"do_syscall_64|page_fault",
}
OFF_CORE = {
    "waits for disk": r"io_schedule|jbd2|vfs_fsync|ext4|iomap|blk",
    "sleeps to gather work": r"nanosleep",
    "waits for input": r"epoll|ep_poll|do_sys_poll",
    "waits for another thread": r"futex",
}
HEAD = re.compile(r"(?P<name>.+?)\s+(?P<thread>\d+)\s+(?P<time>\d+\.\d+):\s+(?:(?P<period>\d+)\s+)?(?P<event>.*)")


class Event(NamedTuple):
    name: str
    thread: str
    time: float
    period: int
    kind: str
    stack: list[str]


def events(path: str) -> Iterator[Event]:
    command = ["perf", "script", "-i", path, "--no-inline", "--show-switch-events", "-F", "comm,tid,time,period,event,ip,sym"]
    event = None
    for line in subprocess.run(command, capture_output=True, text=True, errors="replace", check=True).stdout.splitlines():
        if line.startswith("\t") and event:
            event.stack.append(line.split(maxsplit=1)[-1])
        elif head := HEAD.match(line):
            if event:
                yield event
            name = re.sub(r"-?\d+$", "", head["name"].strip())
            event = Event(name, head["thread"], float(head["time"]), int(head["period"] or 0), head["event"], [])


def activity(stack: list[str], patterns: dict[str, str], otherwise: str) -> str:
    frames = " ".join(stack)
    return next((name for name, pattern in patterns.items() if re.search(pattern, frames)), otherwise)


def main(path: str) -> None:
    seconds: dict[str, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
    functions: dict[str, float] = collections.defaultdict(float)
    stacks: dict[str, list[str]] = {}
    left: dict[str, tuple[float, str]] = {}
    for event in events(path):
        if event.kind.startswith("cpu-clock"):
            seconds[event.name][activity(event.stack, ON_CORE, "computing")] += event.period / 1e9
            functions[event.stack[0] if event.stack else "unknown"] += event.period / 1e9
        elif event.kind.startswith("context-switches"):
            stacks[event.thread] = event.stack
        elif "OUT preempt" in event.kind:
            left[event.thread] = (event.time, "waits for a core")
        elif "OUT" in event.kind:
            left[event.thread] = (event.time, activity(stacks.get(event.thread, []), OFF_CORE, "waits for something else"))
        elif event.thread in left:
            since, cause = left.pop(event.thread)
            seconds[event.name][cause] += event.time - since
    json.dump({"threads": seconds, "functions": dict(sorted(functions.items(), key=lambda item: -item[1])[:60])}, sys.stdout)


if __name__ == "__main__":
    main(sys.argv[1])
