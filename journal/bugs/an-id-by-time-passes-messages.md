# The admin API's ID by time passes over messages of that time

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A truck that was dark delivers 200 old scans between two runs of 100 current ones. For the times of messages 65, 75, 85 and 95, the call names message 300. A seek by the same times goes to the right messages.

**Cause.** `id_at` in `admin-api/src/positions.rs` searches the publish times as if they were sorted.

**Proposed fix.** Ask the owner's timeline, as a seek and Kafka's search do.

**Test.** The case `admin/id-by-time-passes-messages`, which is expected to fail.
