"""Cases about clusters that span regions. Those whose names begin with `drill` judge time, and need a quiet machine."""

import slow_links
import three
import two

SECONDS = 420
CASES = {**slow_links.CASES, **three.CASES, **two.CASES}
