# Two first frames of Kafka's were misread

**Found by** a model tester, on the real program. It is mended.

**How it showed.** franz-go 1.20 never got a receipt when its first request on a connection was a produce of 12 bytes more than a multiple of 65,536. And kafka-python 2.0.2 could not log in at all.

**Cause.** The test that tells the protocols apart left one byte of the size out, and took that request for Pulsar's. Version 0 of SaslHandshake was listed and then refused, because its token comes without a request around it.

**Fix.** The whole size is compared. After that version of the handshake, the next frame is taken for the token.

**What it costs.** Nothing.

**Tests.** `a_produce_of_any_size_is_taken_for_a_request` and `a_bare_token_may_follow_the_first_version_of_the_handshake`.
