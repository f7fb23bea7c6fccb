"""Cases about the small files and the folders that a power cut must leave. They read a trace of the program's calls."""

import os
import re
from pathlib import Path

from harness import PROCESSES, Cluster, by_name, ledgerline, require, wait_until

SECONDS = 200


def traced(trace):
    """What to put before a command."""
    return ["strace", "-f", "--seccomp-bpf", "-qq", "-y", "-o", trace, "-e", "trace=/^(f(data)?sync|openat|mkdir.*|rename.*|link.*)$"]


def at_risk(trace, root, files):
    """Those of the files, and of the folders between them and the root, whose bytes or names were not synced."""
    synced, named = set(), set()
    for line in trace.read_text().splitlines():
        paths = [Path(path) for path in re.findall(r'"(/[^"]*)"', line)]
        if sync := re.search(r"sync\(\d+<([^>]*)>", line):
            synced.add(Path(sync[1]))
            named = {path for path in named if path.parent != Path(sync[1])}
        elif paths and "= -1" not in line and ("openat" not in line or "O_CREAT" in line):
            named.add(paths[-1])
            synced |= {paths[-1] / path.relative_to(paths[0]) for path in synced if path.is_relative_to(paths[0])}
    require(files, "no file was written")
    wanted = {path for file in files for path in (file, *file.parents) if root in path.parents}
    return sorted(str(path.relative_to(root)) for path in wanted if path in named or not {path, path.parent} <= synced)


def init_syncs_the_settings(folder):
    command = [os.environ["LEDGERLINE"], "cluster", "init", "--dir", folder / "new/cluster"]
    require(*PROCESSES.run([*traced(folder / "trace"), *command], 60))
    lost = at_risk(folder / "trace", folder, [path for path in folder.glob("new/**/*") if path.is_file()])
    return not lost, f"a power cut could take {lost}"


def etcds_names_are_synced(folder):
    with Cluster(folder / "cluster", 7000, meta=1) as cluster:
        cluster.nodes["meta-0"]["command"][:0] = traced(folder / "trace")
        cluster.up("meta")
        data = cluster.data("meta-0")
        lost = at_risk(folder / "trace", data.parent, [*data.glob("etcd/member/wal/*.wal"), data / "etcd/member/snap/db"])
        return not lost, f"a power cut could take {lost}"


def buckets_folders_are_synced(folder):
    """A broker cannot know whether the one that made a folder lived to sync it."""
    bucket = folder / "bucket"
    bucket.mkdir()
    settings = [f"broker:bucket=file://{bucket}", "broker:bucket_seconds=1"]
    with Cluster(folder / "cluster", 7000, *settings, meta=1, storage=3, brokers=1, shards=1, threads=1) as cluster:

        def archive_more():
            """Returns a head whose upload has ended, since another has followed it."""
            heads = lambda: set(bucket.glob("**/*.head"))
            before = heads()
            require(wait_until(lambda: cluster.publish([("log", "scan")]) and len(heads() - before) > 1, 60), "no upload")
            return min(heads() - before, key=os.path.getmtime)

        cluster.up()
        require(*ledgerline("retention", "set", "public/default", "--age=1d", "--dir", cluster.folder))
        archive_more()
        cluster.kill("broker")
        cluster.nodes["broker-0"]["command"][:0] = traced(folder / "trace")
        cluster.up("broker")
        head = archive_more()
        lost = at_risk(folder / "trace", bucket, [head])
        return not lost, f"a power cut could take {lost}"


CASES = by_name(init_syncs_the_settings, etcds_names_are_synced, buckets_folders_are_synced)
