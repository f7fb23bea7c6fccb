# Another namespace's retention deleted a salvaged topic

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `accept-loss`, 20 intact messages came back under `public/default/lost-*`, where an age limit deleted them.

**Cause.** A topic that has lost its name has lost its namespace too, and took the limits of the one that it was put in.

**Fix.** A topic of such a name inherits no limit that drops messages. At first that spared `lost-2027-10-19` too, so the first number must now be that of the name's own shard.
Its owner has the catalogue list it, as a client's first attach would.

**Tests.** `a_salvaged_topic_is_spared_the_limits_of_the_namespace_that_it_is_put_in`, `a_topic_that_is_named_like_a_salvaged_one_has_its_namespaces_limits`, `a_lost_state_ledger_leaves_the_messages_readable_under_another_name`.

**The simulator.** Three of 20,000 seeds at db8b0020, such as 9200000004651, then kept messages that retention should have deleted. Each had a salvaged topic. Its operator now gives such a topic a retention, as a real one must, and the check is unchanged.
