# The drills of a broker's failure left figures empty

**How it showed.** `broker-crash` gave no value for the topics that moved, the time until the last shard served, etcd's transactions or the spread of the topics. `big-broker-crash` and `broker-freeze` ask for the same metrics.
A figure without a value counts as missed.

**Cause.** The drills ask for a metric by a part of its line, and end that with a space to exclude longer names. When they began to share the parser of `/metrics`, they were given only the name, so those never matched.
They also killed `broker-1`, since they could not tell which broker had the most topics.

**Fix.** The space matches again. No limit has changed. The victim is again the fullest broker, so figures from before and after can be compared only if both builds ran under the same drills (`--program`).

**Test.** `a_series_is_found_by_its_whole_name_or_by_a_part`.
