# A refused subscription still created its topic

**How it showed.** A subscription with too long a name was refused, by the admin API or to a client, and its topic was listed all the same. So was the
topic of a producer that was refused for not encrypting.

**Cause.** The topic was created first, and the request was checked by its owner afterwards.

**Fix.** All that does not depend on the topic's state is checked before the catalogue is asked.

**Cost.** None.

**Test.** `a_refused_subscription_creates_no_topic`.
