# The present code at full size

**Verdict.** Open: the questions are written down, and the runs have not been made.

## The questions

Every figure from [separate machines](scale.md) is older than the stream, the store, the flat path, feeds and racks. One machine of 32 cores carries an eighth of Harbormesh's rate,
allows a process 20,000 sockets, and has one clock, one disk and no network. So it cannot answer these:

| Question | The fewest machines that answer it | Must show |
|---|---|---|
| Does it carry Harbormesh? | 40 brokers, 80 storage nodes, and clients for 129,000 sockets | 1.5 million messages a second for 10 minutes, a publish p99 within 1.5 times the network's, and at most 28 cores |
| Through its four failures? | The same | A kill stalls for 0.3 s, and a pause for 1.5 s. A catch-up and a lost storage machine keep p99 within 1.5 times quiet. |
| Does it carry a fleet? | The same, in three zones | 2 million sockets and topics; the highest rate, and what was full; then a lost zone |
| Does it outlive a zone, with 2 ms between zones and cloud disks? | A tenth | Default clients stall for at most 3 s, nothing is lost, and each new node refills at 21 MB/s |
