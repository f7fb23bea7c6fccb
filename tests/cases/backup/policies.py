"""A case about the limits and rights that a restore brings back."""

import time

from harness import by_name, require, wait_until
from sites import Site, directory_bucket, verdict

NAMESPACE, TOPIC = "namespaces/public/default", "persistent/public/default/van"


def restored_limit_waits_to_be_confirmed(folder):
    """It may have been lifted after the restore point. The message comes after the restore, so that the original cannot drop it."""
    bucket, shape = directory_bucket(folder), {"shards": 1, "brokers": 1}
    with Site(folder, 0, bucket, **shape) as old, Site(folder, 1, bucket, **shape) as new:
        old.up()
        old.must("PUT", f"{TOPIC}/subscription/billing")
        old.must("POST", f"{NAMESPACE}/messageTTL", 1)
        old.must("POST", f"{NAMESPACE}/permissions/clerk", ["consume"])
        old.await_backup()
        old.destroy()
        new.restore()
        require(new.publish([("van", "scan")], 120), "the restored cluster takes no publish")
        backlog = lambda: new.must("GET", f"{TOPIC}/stats")["subscriptions"]["billing"]["msgBacklog"]
        time.sleep(7)  # Limits are applied every five seconds.
        unconfirmed = backlog()
        require(*new.command("retention", "confirm", "--yes"))
        return verdict(
            unconfirmed=(unconfirmed, 1),
            confirmed=(wait_until(lambda: backlog() == 0, 120), True),
            rights=(new.must("GET", f"{NAMESPACE}/permissions"), {"clerk": ["consume"]}),
        )


CASES = by_name(restored_limit_waits_to_be_confirmed)
