# Another namespace's retention deleted a salvaged topic

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `accept-loss`, 20 intact messages came back under `public/default/lost-*`, where an age limit deleted them.

**Cause.** A topic that has lost its name has lost its namespace too, and took the limits of the one that it was put in.

**Fix.** A topic of such a name inherits no limit that drops messages.

**What is left.** `topics list` does not show it until a client has used it. The broker's log names it.

**Test.** `a_salvaged_topic_is_spared_the_limits_of_the_namespace_that_it_is_put_in`.
