# The terminal's commands took a pipe for the program behind it

**Found by** a model tester who followed the manual at `1ecf8a5c`.

**How it showed.** `consume --subscription billing | head -n 1` acked 522 messages. An export into a program that read nothing for 40 s ended with "cannot attach". `produce` stored carriage returns, a byte order mark and the halves of UTF-16, and succeeded.

**Causes.** A write to a pipe succeeds once the kernel has the bytes, and that counted as printed. The patience was measured by the clock, which also ran while the command was blocked on the pipe. The input was split at each byte 10.

**Fix.** A consumer that acks shrinks its pipe to one page, which makes it writable exactly when it is empty, and waits for that after each message (`terminal/pipe.rs`). The patience counts only the time spent waiting for a broker. The input is read with the standard library's `lines`, and a line that is ambiguous stops the command after the earlier ones are stored. `--raw` keeps the old reading.

A second tester found that two such commands in one pipe took each other's bytes for a reader that had gone. Room in the pipe now counts as proof by itself.

**What is left.** A program that reads a message and then dies has still taken it. A socket as standard output gives no such signal, so there a write counts as before.

**Cost.** With `--subscription` into a pipe, each message costs two more system calls and a switch between the programs.

**Tests.** `a_line_counts_only_once_it_has_been_read`, `a_file_as_windows_saves_it_gives_its_lines_or_names_the_cause`, and `a_pipeline_loses_nothing_and_a_misspelt_topic_is_an_error`. The patience has none in CI, since it would be a timed test; the tester's script passes.
