# Go's reader got the message at its start again

**How it showed.** Readers were started at each message of a topic, or sought to it, and took none, one or two before the topic moved. An inclusive Go reader that had taken one got it again, at every reconnection until it
had taken another. So did any Go reader whose start was a chunked message.

**Cause.** The broker [passes over a returning reader's last message](go-reader-repeated-its-last-message.md) only if the reader names another start than before. This one names the same.

**Still open.** Go's reader acks an entry that its application has taken, and one that it has discarded, and it wants neither again. So the broker could pass over a start that a marked reader has acked since its last
attach or seek. A trial of that mended the case, and has yet to be reviewed.

**Tests.** `known_issue_gos_reader_is_not_sent_its_start_again_once_it_has_acked_it` and `topics/go-reader-repeats-its-start` are expected to fail.
