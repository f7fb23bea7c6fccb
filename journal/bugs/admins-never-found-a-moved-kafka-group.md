# Admins never found a Kafka group that had moved

**Found by** a model tester, with the admin clients of franz-go and kafka-python, and no fault.

**How it showed.** The balancer moved groups off a broker that stayed up. Requests for their offsets then failed for the rest of the run.

**Cause.** [For librdkafka's sake](librdkafka-never-asked-for-its-offsets-again.md), such a request had its connection closed in place of `NOT_COORDINATOR`. franz-go looks for a coordinator again only at that code.

**Fix.** A client that names itself in ApiVersions, and not as librdkafka or one of its wrappers, gets the code.

That mends franz-go. The admin client of kafka-python 3.0.13 now gets the code too, and still fails. It never drops a coordinator that it has once found, as its `cluster.py` shows, so it must be created anew after `NotCoordinatorError`.

**What it costs.** A program on librdkafka that replaces both its software's name and its version meets that client's fault again.

**Test.** `only_librdkafka_is_hung_up_on_in_place_of_a_code_for_its_offsets`.
