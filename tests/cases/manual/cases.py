"""The manual's commands, run as a reader would type them.

Every block that is marked `sh` is run, in its page's order. A block that needs other machines, or would change this one, is marked
`sh elsewhere`.
"""

import os
import re
import subprocess
import textwrap
from pathlib import Path

from harness import by_name

SECONDS = 400
ROOT = Path(__file__).resolve().parents[3]
START = ROOT / "docs/start.md"
BLOCK = re.compile(r"^ *```sh\n(.*?)^ *```", re.MULTILINE | re.DOTALL)


def blocks_of(page):
    return [textwrap.dedent(block) for block in BLOCK.findall(page.read_text())]


def type_in(folder, page, blocks):
    """A complaint, if a command fails. Each page has a folder of its own, and all share the saved contexts."""
    place = folder / page.stem
    place.mkdir(exist_ok=True)
    environment = {**os.environ, "HOME": folder, "XDG_CONFIG_HOME": folder / ".config", "PATH": f"{folder / 'bin'}:{os.environ['PATH']}"}
    with open(place / "output", "a") as output:
        script = ["bash", "-e", "-x", "-o", "pipefail", "-c", "".join(blocks)]
        status = subprocess.run(script, check=False, cwd=place, env=environment, stdout=output, stderr=output).returncode
    return status and f"a command of {page.relative_to(ROOT)} ends with {status}: {(place / 'output').read_text()[-600:]}"


def commands_run(folder):
    """The other pages assume the cluster of the first, so they run before its last block stops that."""
    (folder / "bin").mkdir()
    (folder / "bin/ledgerline").symlink_to(os.environ["LEDGERLINE"])
    *begin, stop = blocks_of(START)
    others = [(page, blocks_of(page)) for page in sorted((ROOT / "docs").rglob("*.md")) if page != START and blocks_of(page)]
    steps = [(START, begin)]
    for step in others:
        steps += [step, (START, ["ledgerline context use harbor\n"])]
    for page, blocks in [*steps, (START, [stop])]:
        if complaint := type_in(folder, page, blocks):
            return False, complaint
    return True, f"every command of {1 + len(others)} pages succeeds"


CASES = by_name(commands_run)
