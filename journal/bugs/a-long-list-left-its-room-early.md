# Long lists of topics piled up before a slow lane

**How it showed.** `many_watchers_of_wide_topics_do_not_multiply_a_brokers_memory` peaked at 98 to 168 MiB in 41 runs, and its limit is 200.
With the lane's thread stopped three times for 2.5 s, 200 watchers took a broker from 59 to 1,189 MiB. With the fix they take it to 117.

**Cause.** A list was charged to its namespace only while it was gathered. The next could begin while it still lay in a lane's inbox, so a lane that had no core
was sent megabytes for each of its watchers.

**Fix.** An answer with over 16 KiB of names keeps its pass until the lane has handled it. A lane never waits for the catalogue, so the two cannot wait for each other.
A namespace that holds nothing is always let in, so no other is held up.

**Cost.** A namespace's lists wait while a slow lane has its share of long ones untaken, even those for another lane.

**Test.** `a_long_list_keeps_its_room_until_it_is_taken_and_holds_up_no_other_namespace`.
