# Go's reader got the message at its start again

**How it showed.** Readers were started at each message of a topic, or sought to it, and took none, one or two before the topic moved. An inclusive Go reader that had taken one got it again, at every reconnection until it
had taken another. So did any Go reader whose start was a chunked message.

**Cause.** The broker [passes over a returning reader's last message](go-reader-repeated-its-last-message.md) only if the reader names another start than before. This one names the same.

**Fix.** Go's reader acks an entry that its application has taken, and one that it has discarded, and it wants neither again. So if a reader returns with its mark and the same start, and has acked that entry since its
last attach or seek, the entry is passed over. An ack that is still in the client, or unsaved, when a broker dies does not count. A client too old to take a mark may be a restarted application, and is sent the entry as before.

**Cost.** The first ack or two of a Go reader are saved at once, with a commit each.

**Tests.** `gos_reader_is_not_sent_its_start_again_once_it_has_acked_it`, and the case `topics/go-reader-repeats-its-start`.
