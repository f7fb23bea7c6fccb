"""Go's producers, whose URL names three gateways."""

import time

from harness import CONTROL
from machines import CLIENT, GATEWAY, Site
from network import Traffic


def go_circles_among_gateways(folder):
    """The brokers are restarted cleanly, one at a time, and then nothing fails. In the control the URL names one gateway."""
    with Site(folder, gateways=(GATEWAY, "10.9.0.3", "10.9.0.4"), is_secured=False) as site:
        site.up()
        time.sleep(4)
        url = site.url.partition(",")[0] if CONTROL else site.url
        Traffic(site, "Go", topics=200, url=url, prefix=site.machines[CLIENT].prefix).ask()
        for name in site.names("broker"):
            time.sleep(6)
            with site.lock:
                site.running[name].terminate()
                site.running[name].wait()
                site.kill(name)
            time.sleep(1)
            site.up(name)
        reconnections = lambda: (site.folder / "Go.log").read_text().count("Reconnected producer")
        time.sleep(10)
        before = reconnections()
        time.sleep(10)
        count = reconnections() - before
        return count <= 20, f"producers reconnected {count} times in 10 s, beginning 10 s after the last restart"
