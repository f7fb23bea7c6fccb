# A gateway kept callers that the broker had closed

**Found by** a model tester.

**How it showed.** One address opened connections to a gateway that relays, sent nothing and never hung up. The broker closed each after 5 s, but the gateway kept two files for it. After 2,100 callers it had none left, and served nobody.

**Cause.** A relay waited until both directions had ended.

**Fix.** A relay ends 2 s after the broker's side, and at once if 256 others are lingering. So the brokers' limits on callers bound the gateway's too. It has no limit for each address, since whole fleets call from one.

**Cost.** None.

**Test.** `a_relay_passes_the_brokers_last_words_on_and_ends_although_its_caller_stays`.
