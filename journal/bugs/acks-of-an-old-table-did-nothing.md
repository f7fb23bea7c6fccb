# Acks of a table of format 2 had receipts, and did nothing

**Found** by an independent test of the upgrade.

**How it showed.** Old messages were compacted, retention took their ledgers, and the broker restarted. Every fourth message then came again however often it was acked, and cumulative acks stopped short.

**Cause.** Which generations number their entries densely was derived from the ledgers that still exist. Without them, `meant_by_ack` read the table's IDs as spaced ones.

**Fix.** It asks the table, which has always saved each ledger's spacing.

**Test.** `acks_of_a_table_of_format_2_count_after_its_ledgers_have_gone`.
