"""write_fixtures.py BINARY FOLDER [KIND...]: has that build write the directories that the cases open. Start it through scripts/fixture."""

import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import billing
import history
import protocols
from deployment import PORT, SMALL, Deployment, eventually

BLOCK = 4096
LEASES_END_SECONDS = 8
SPOILED = b"<reborn 1 7>"


def init(site, members, *flags):
    site.run("cluster", "init", "--base-port", PORT, "--meta", members, "--storage", 3, "--brokers", 1, "--shards", 2, *SMALL, *flags)
    if flags:
        (site.folder / "bucket").mkdir()
    site.start()


def tear_tail(directory):
    """Leaves half a batch behind the journal's last, as a power cut does in the middle of a write."""
    batches = []
    for path in directory.glob("journal-*"):
        contents = path.read_bytes()
        for at in (found.start() for found in re.finditer(b"LLJ", contents)):
            segment, number, length = (int.from_bytes(contents[at + a : at + b], "little") for a, b in ((8, 16), (16, 24), (24, 28)))
            if at % 512 == 0:
                batches.append((segment, at, number, length, path))
    _, at, number, length, path = max(batches)
    with open(path, "r+b") as file:
        file.seek(at)
        batch = file.read(28 + length)
        file.seek(-(-(at + len(batch)) // BLOCK) * BLOCK)
        file.write(batch[:16] + (number + 1).to_bytes(8, "little") + batch[24 : 28 + length // 2])


def accept_losses(site):
    """Starts every node, and gives up what is gone until every shard is served."""
    site.start("meta", "storage")
    starting = subprocess.Popen([site.binary, "cluster", "up", "--dir", site.folder], stdout=subprocess.DEVNULL)
    printed = []

    def is_served():
        printed.append(site.attempt("cluster", "accept-loss", "--yes")[1])
        commands = ([site.binary, "produce", "--url", site.url, f"probe-{n}", "probe"] for n in range(6))
        return all(subprocess.run(["timeout", "2", *it], capture_output=True, check=False).returncode == 0 for it in commands)

    eventually(is_served, "every shard is served")
    starting.wait()
    print(*dict.fromkeys(printed), sep="")


def standalone(site):
    site.start()
    return history.write(site)


def replace_member(site, number):
    site.run("cluster", "down", f"meta-{number}")
    shutil.rmtree(site.nodes("meta")[number]["data_dir"])
    site.start("meta")


def cluster(site):
    """Three members, of which one has been replaced."""
    init(site, 3)
    replace_member(site, 2)
    return history.write(site)


def rejoined(site):
    """A member's replacement is the last thing that etcd does, with no write after it."""
    init(site, 3)
    record = history.write(site)
    history.note_ids(site, record)
    site.kill("broker", "storage")
    time.sleep(LEASES_END_SECONDS)
    replace_member(site, 1)
    site.kill("meta")
    return record


def losses(site):
    """Every disk has once been lost, so that the IDs have skipped ahead. Later all copies of one message were damaged."""
    init(site, 1)
    for number in range(6):
        subprocess.run([site.binary, "produce", "--url", site.url, f"probe-{number}", "lost"], check=True)
    site.kill("broker", "storage")
    for directory in site.storage_dirs():
        shutil.rmtree(directory)
    accept_losses(site)
    record = history.write(site)
    site.kill("broker", "storage")
    for path in (path for directory in site.storage_dirs() for path in directory.iterdir()):
        if SPOILED in (contents := path.read_bytes()):
            path.write_bytes(contents.replace(SPOILED, SPOILED.upper()))
    accept_losses(site)
    record["sent"]["reborn"].remove(history.digest(SPOILED))
    return record


def transactions(site):
    """A feed, and the transactions that have billed from it."""
    init(site, 1)
    return billing.write(site)


def archived(site):
    """The same, with Kafka's groups and devices' sessions, and with a bucket that has the merged history and a restore point."""
    init(site, 1, *protocols.flags(site))
    return protocols.write(site)


def main(binary, out, kinds):
    out.mkdir(parents=True)
    for write in (standalone, cluster, rejoined, losses, transactions, archived):
        if kinds and write.__name__ not in kinds:
            continue
        with tempfile.TemporaryDirectory() as scratch:
            site, archive = Deployment(binary, Path(scratch) / "site"), out / f"{write.__name__}.tar.xz"
            record = write(site)
            if write not in (rejoined, transactions, archived):
                history.note_ids(site, record)
                site.kill()
            tear_tail(site.storage_dirs()[0])
            (site.folder / "record.json").write_text(json.dumps(record))
            site.pack(archive)

            # The build that wrote it must pass, or the record is wrong.
            site = Deployment.unpack(binary, archive, site.folder)
            site.start(*["--binary", "this"] * bool(site.manifest))
            {transactions: billing, archived: protocols}.get(write, history).check(site, record)
            site.kill()
    version = subprocess.check_output([binary, "--version"], text=True)
    (out / "written-by.txt").write_text(version)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]), sys.argv[3:])
