# A Java pattern was misread in silence

**Who found it.** An independent test of stock clients.

**How it showed.** A consumer of `depot-[a-z&&[^x]]` subscribed, and got nothing. `\<` matched too little, and `a.*+b` too much.

**Cause.** The broker's engine takes possessive repeats, `\<` and `\>` with another meaning.

**Fix.** The broker declines those, as it does look-around, so that the client matches by itself.

**What is left.** To decline intersections and nestings of classes too did not help: the client's own matcher (4.2.4) misreads them, with no broker involved. The broker would have to apply Java's meaning itself, or refuse the subscribe (`known_issue_a_pattern_may_intersect_classes`).

**Test.** `what_java_reads_otherwise_is_left_to_java`.
