# One refused send ended a Go producer for good

**Symptom.** Encryption was required for a second, during which a Go producer sent one message. All its later sends timed out.

**Cause.** When a send is answered with `NotAllowedError`, Go's client stops listening for that producer. It fails no send, and does not
hear the close that follows, so it never attaches again.

**Fix.** Go's sends are refused with `ServiceNotReady`, and the same text. On that code the client closes the connection and attaches again.

**Cost.** No answer makes that client fail a single send. It repeats one that is still refused until it times out, and each attempt costs
the connection, with the other producers and consumers on it. If the attach is refused too, as it is for encryption, that happens only once.

**Test.** `a_send_of_go_s_is_refused_with_a_code_after_which_it_attaches_again`.
