# A release overtook its ack, so a message came twice at QoS 2

**Symptom.** A subscriber got a will twice, under two packet IDs. It had been stored once.

**Found by** the simulator: seed 9300000026957 at `60d73d47`.

**Cause.** At a `PUBREC`, the owner acked the message and saved that its packet ID may be released, and took both for one commit. But the message had been merged into a volume, so the ack waited for that volume's page.
The shard moved meanwhile. The next owner had the release without the ack, and sent the message anew. It takes `merge_above_generations`, which is off by default.

**Fix.** A packet ID is released only once the subscription's cursor shows the ack (`Outlet::release_acked`). The same rule now releases the IDs of messages that an operator or a limit has dropped.

**Test.** `a_message_is_not_released_while_its_ack_waits_for_a_volume_s_page`.
