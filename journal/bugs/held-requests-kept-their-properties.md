# Waiting producers kept 120 MB each

**Symptom.** A broker died of 32 producers that waited for exclusive access, each with 5 MB of empty properties. Separately, a
full queue of waiting requests refused or closed whoever came next.

**Found by** an independent audit, and the second part by reading.

**Cause.** An empty property takes 2 bytes on the wire and 48 in memory. Held requests were kept whole, and limited only in
number, for all tenants together.

**Fix.** A command's items are counted before it is decoded. A held request keeps 4 KiB of properties, and its namespace pays for
it.

**Test.** `long_lists_are_refused_at_any_depth`, `standbys_keep_little_of_their_requests_and_are_limited_by_memory`,
`one_namespaces_held_requests_leave_room_for_anothers`, `while_storage_is_silent_only_the_connection_that_floods_is_closed`.
