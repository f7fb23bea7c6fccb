# A fenced Go producer forgot its open batch

**How it showed.** In one check of the promises, an exclusive Go producer was fenced as it reconnected. One pending send failed, as it should. Another had been made 17 ms earlier, and had no callback in three minutes.

**Cause.** When its attach is refused as fenced, terminated or not found, the client stops taking sends and closes the producer. At the answer to that close it fails what is pending, and stops the timer of its batch.
Sends that are still in the open batch are not pending, so neither that nor their timeout ever completes them.

**Fix.** The broker answers such a close after one second (`pulsar/src/quirks/forgotten_batch.rs`). The timer, of 10 ms by default, makes the batch pending meanwhile. Other closes, and other clients', are answered as before.

**A bug of that fix.** A refusal that waited for slow storage could follow the client's next attach, which succeeded. That producer's close was then answered and not carried out, so it kept its name and its exclusive access.
A close is now put off only if nothing is attached or waiting at its address: `a_producer_of_gos_is_closed_although_an_attach_that_it_had_given_up_was_refused_for_good`.

**Cost.** Such a producer's pending sends fail a second later.

**What is left.** A batch that stays open for longer than that second, and a connection that breaks within it. No wait covers all: the client does not say how long its batches stay open, shows nothing of an open one,
and gives its close up after its operation timeout. Nor can the refusal be withheld, since the application must learn that it is fenced.

**Tests.** `a_producer_of_gos_that_is_refused_for_good_has_a_second_to_close_its_batch` and `producers/go-is-fenced-with-an-open-batch`. `producers/go-is-fenced-with-a-long-batch` is expected to fail.
