# A fast machine trusted itself

**Symptom.** A machine with a broker and a storage node was two days ahead, and was rightly distrusted. Then it was cut off for 2 s. Young messages and nearly all restore points were deleted.

**Found by** an independent test of the fixes, at `980d58b8`.

**Cause.** [The comparison](one-fast-clock-deleted-early.md) left the silent nodes out, so the machine's own storage node was a majority.

**Fix.** A clock becomes trusted only if it and those that bear it out are most of all that were asked. Too few answers leave the last verdict as it was. For [the lag](a-slow-clock-dated-restore-points-early.md), a silent node counts with the last figure. Drained nodes are not asked, since they may be off.

Another independent test then showed the same for a fast rack among fifteen nodes. Each comparison asked eight at random, and a distrusted broker drew again until it was lucky. All nodes are now asked.

**Cost.** Each broker sends each node a request every 10 s. After its start or a jump of its clock, a broker's limits wait until half of the other nodes have answered on their HTTP ports.

**Tests.** The cases `expiry/fast-machine-is-cut-off` and `expiry/fast-minority-is-not-borne-out`, and `no_minority_of_clocks_moves_a_brokers_time`.
