# Messages were acked for a device that was never sent them

**Symptom.** A truck got 12 of 16 blocks under ZSTD. A share lost 100 of 100 queued messages when a member at QoS 0 returned first. Neither was counted or logged.

**Found by** an independent test of devices.

**Cause.** A payload that grew over a thousandfold was not unpacked. And whatever might be a repeat was not sent at QoS 0, even if it was a share's.

**Fix.** Only the size bounds unpacking, and that is charged. A share's message is always sent. Whatever else is acked for a device that wanted it is counted, as `expired` or `undeliverable`.

**Test.** The case `devices/well-compressed`, `a_member_at_level_0_is_sent_its_share_s_queue`, `what_a_device_is_not_sent_is_counted`.
