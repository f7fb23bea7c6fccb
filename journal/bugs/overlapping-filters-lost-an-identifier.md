# A message that matched two filters carried one subscription identifier

**Symptom.** MQTT 5 requires the identifier of every matching filter, and clients choose their callbacks by them. Only the first came.

**Cause.** An offer had room for one, and so has the codec.

**Fix.** At level 2 the others travel ahead of the offer, as `Parcel::Tags`, and `encode_head` adds them to the packet's properties.

**Test.** `a_message_carries_the_identifier_of_each_filter_that_it_matches`.
