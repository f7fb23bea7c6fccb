# An upgrade failed halfway without etcd 3.4

**Found by** reading, and then shown with a stored cluster. If a member's replacement was the last thing that 3.4 had done, and 3.4 was no longer installed, the upgrade stalled with a member that could not rejoin.

**Cause.** 3.4 notes how much of its log it has applied only with a write, so 3.5 applied the replacement again. An upgrade avoids that by writing with 3.4 first, but only if it finds that release.

**Fix.** A member compares its log's last change of members with what its database has applied. If a later release would repeat the change, it refuses before anything is altered, and says to install 3.4.

**Test.** The case `upgrade/old-etcd-is-gone`.
