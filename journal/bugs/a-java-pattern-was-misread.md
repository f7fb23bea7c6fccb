# A Java pattern was misread in silence

**Who found it.** An independent test of stock clients.

**How it showed.** A consumer of `depot-[a-z&&[^x]]` subscribed, and got nothing. `\<` matched too little, and `a.*+b` too much.

**Cause.** The broker's engine takes possessive repeats, `\<` and `\>` with another meaning.

**Fix.** The broker declines those, as it does look-around, so that the client matches by itself.

To decline intersections and nestings of classes too did not help: the client's own matcher (4.2.4) misreads them. So the broker spells those out, with `regex-syntax`.

**Tests.** `what_java_reads_otherwise_is_left_to_java`, `a_pattern_may_intersect_and_nest_classes`.
