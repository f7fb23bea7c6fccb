# Four excuses of the promise check were too wide

**Found by** a second reading of the changes to the checks.

| Excuse | It could hide | It now demands | Planted as |
|---|---|---|---|
| `pattern_gave_up` | A subscribe that a sound broker ignores | That none was ignored | `ignore_the_subscribe_of_a_pattern` |
| `was_cut_short` | A wrong answer beside any connection's end under TLS, or beside a door's | A fault or a move; the client's own connection | `end_a_connection_of_a_sound_cluster_under_tls` |
| `before_confirmation` | An expired message for a consumer from before the restore | That it opened during the procedure | `deliver_an_expired_message_to_a_consumer_from_before_a_restore` |
| `no-exit` | Any node's exit during a procedure | The role that the manual names | Nothing |

The reading also feared that starting the clerks first hides Go's hang under load. It does not: the four clients still start together, and `disks` met that hang in seed 194498.
