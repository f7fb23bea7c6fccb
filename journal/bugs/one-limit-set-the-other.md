# Setting a topic's age also pinned its namespace's size limit

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `topics retention orders --age 30d`, a size limit that had been lifted, or was unconfirmed since a restore, deleted 40 or more of 60 messages.

**Cause.** The route took only both limits, so the command sent the inherited one as the topic's own.

**Fix.** The route leaves a limit alone that is `null`, and the command sends that. A topic with one limit of its own reads back with the other as inherited.

**Test.** `the_commands_keep_what_they_are_not_told_to_change`.

**A bug of that fix.** An independent test gave a topic an age of seven days, and then its namespace Pulsar's usual retention of 0 and 0. The topic inherited the size of 0, and lost all that was acked. A topic with either limit of its own now inherits no zero (`a_topics_own_age_outlives_a_namespace_that_keeps_nothing`).
