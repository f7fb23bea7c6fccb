"""Cases about logs that block, partitions and sick machines."""

import sick
import sound
import stalls
from harness import by_name

SECONDS = 420
CASES = by_name(*stalls.CASES, *sick.CASES, *sound.CASES)
