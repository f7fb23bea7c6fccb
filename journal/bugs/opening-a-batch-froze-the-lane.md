# Opening a batch froze the lane

**How it showed.** Once brokers [decompressed every batch](forged-batch-starved-consumers.md), any producer could stop a lane for all tenants. One message of 5 MB took seven seconds. That is long enough
for a takeover, after which its resend would meet the next owner. No release had this.

**Cause.** There were two.

- The work was bounded by the output alone. An empty block of zlib takes ten bits and makes no output, but the codec builds its tables anew for it. Zstandard's blocks are similar.
- A lane looks at the clock only after 64 publishes, because they used to be cheap. But 17 KB that expand to 16 MB take up to 160 ms.

**Fix.** A payload may have 16 blocks, and one more for each 4 KiB that it holds. One with more is stored unread, like any that cannot be decompressed. And the lane looks at the clock after each
compressed publish, so that its sender's time slice ends there.

Reading zlib block by block also opens Java's streams, which have no end. So a false batch of that kind is refused too.

**Cost.** The metadata of each send is parsed once more. A tenant can still lengthen each turn by the time that one batch of 16 MiB takes, and by a few times that under Pulsar's deduplication.

**Tests.** `a_payload_of_many_empty_blocks_is_not_read`, `a_compressed_send_is_throttled_like_any_and_may_use_up_its_time_slice_alone`, `a_zlib_stream_is_read_although_it_has_no_end`,
`security/empty-blocks` and `security/swelling-batches`.
