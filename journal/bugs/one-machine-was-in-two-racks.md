# `cluster init` put one machine into two racks

**Found by** a model tester who followed the manual as a new operator would.

**How it showed.** Three machines had two disks each, so the hosts' file listed `a, a, b, b, c, c`. With `--racks 3` each machine was in two racks, and `cluster verify` passed. One machine that was cut off for 0.4 s confirmed 19 messages alone, and its loss took them and stopped 19 of 100 topics.

**Cause.** A node's rack was its index modulo the number of racks, whatever its host was. The file could not name zones.

**Fix.** A rack belongs to a machine. `--racks` deals machines out, and is refused with fewer machines than racks. Where there are more, the command prints what it has dealt, and the file can name each rack's hosts instead. A new machine in a cluster with racks must be given one. Without any racks, a new cluster of three machines or more, of which one has two storage nodes, makes each machine a rack. `cluster verify` fails while a machine is in two racks, which finds the clusters that were laid out before.

**What is left.** Placement itself knows only racks. Nodes that are set up by hand on one machine, with no racks at all, can still have both synced copies of a message, as the manual says under "A second disk". Taking the host for a rack would put every such cluster under the racks' limit without being asked.

**Cost.** None at run time. A test that puts several racks on one address that is not loopback must set `rack` itself. The standby of the cases about two regions is on one machine, and now has no racks, as in the manual.

**Tests.** `all_nodes_of_a_machine_are_in_one_rack` and `the_file_names_the_racks_and_a_new_machine_must_have_one`.
