# Retiring a token key, and truncating a topic

**Verdict.** A connection whose key has been retired is asked once for another token, and has 3 s to bring it. Truncation is taken only where retention already deletes what is acked. **Both stand.**

## Retiring a key

In a company's trial, `security retire-keys` stalled billing for 6.6 s, although its token file already had a token of the new key. A client shows its token only when it connects or is asked, and brokers asked only in a token's last minute.

| Option | Verdict |
|---|---|
| Ask whenever the cluster has several keys | It would delay no revocation. But a broker cannot tell which key will be retired, some clusters keep several for good, and a token that is handed out just before the retirement would still be missed. |
| **Ask when the key has gone** | It always works. A holder of a stolen token who does not answer keeps the producers and consumers that it has for 3 s more, which is little beside the time to copy the keys to every host. |
| Also hold its sends and deliveries meanwhile | That would put a check on the path of every message, which has none. |

A command that names a topic closes such a connection at once, so the 3 s give nothing new. MQTT and Kafka have no way for a broker to ask.

## Truncation

Pulsar moves every cursor to the end and deletes the closed ledgers, whatever the retention. The first half is our `ExpireAll`. By itself that would report success while readers still get every message, since our default keeps them.

Kafka's deletion of records has the second half. But housekeeping gives the space back only for topics that number their messages, since it cannot otherwise tell a deletion from a limit that has since been lifted. That would need a new stored flag, and the simulator would have to learn the verb. So the call is refused unless the retention is 0, which is Pulsar's default.

A namespace's limit on unacked messages would need a new field in the stored limits, and a pass over the attached consumers when it changes. It is refused, as it was.

## How long the operators' new calls take

No call was clearly slower beside a thousand times as many topics. Each figure is the median of seven calls in milliseconds, with the slowest in brackets. The cluster was a debug build with three brokers of two threads and 1,024 shards, on a machine with about 45 busy threads on 32 cores. All the topics were sources of one feed, and the single topic had 1,000 messages.

| Call | Beside 100 topics | Beside 100,000 |
|---|--:|--:|
| An ID by time | 23 (29) | 30 (49) |
| The size after an ID | 17 (21) | 15 (22) |
| Expiry up to an ID | 38 (45) | 34 (41) |
| Truncation | 86 (99) | 79 (84) |
| A decoded message | 10 (20) | 8 (10) |
| A topic's summary | 7 (10) | 9 (16) |
| The feed's summary, over its 1,024 partitions | 620 (728) | 498 (726) |
| The console's overview | 1 (22) | 1 (9) |
| Reading a namespace's limits | 18 (30) | 16 (23) |
| Setting them | 67 (82) | 43 (69) |
| `cluster status --url` | 21 (39) | 23 (29) |
| `consume --json` of the 1,000 messages | 51 (83) | 36 (46) |

Only the first of the seven truncations had anything to ack. Millions of topics were not tried.
