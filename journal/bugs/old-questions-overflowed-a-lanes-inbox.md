# The questions of closed connections overflowed a lane's inbox

**Found by** a model tester, on the real program. It is mended.

**How it showed.** 75,000 short connections each asked for a schema four times, and then etcd paused. The broker aborted with "a lane has stopped taking input".

**Cause.** A closed client's questions stay with the catalogue. When the store was lost, the lane asked them all again at once, the mirror answered at once, and the inbox takes 65,536 answers. The budget allows far more questions than that.

**Fix.** A closed client's questions are not asked again, and each is charged for its place in the catalogue's queue. Answers no longer count towards the inbox's limit, since their questions are charged until they are handled. A limit on open questions was not chosen: questions that wait for etcd would have kept out those that memory can answer.

**What it costs.** Nothing.

**Tests.** `the_reads_of_a_client_that_has_gone_are_not_asked_again` and `no_number_of_answers_fills_an_inbox`.
