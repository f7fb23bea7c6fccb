# Retention in a topic that was made again does not wait for an absent device

**This is a term of the promises, and the gap is counted.** It was found by reading [the fix for such a topic's first orders](a-device-missed-a-remade-topics-first-orders.md).

**How it shows.** A device is away while its topic is deleted and made again. Retention drops the new topic's messages, and the device returns to a session that is present. No drop was counted.

**Cause.** Only a subscription holds retention back. The deletion takes the device's, and only its return makes another, since the new topic knows nothing of the session.

**What was weighed.** None of these was built.

- The deletion could leave its guests to the next topic of that name. A deleted topic would then keep its memory for as long as its sessions last, which under MQTT 3.1.1 is for ever. And the new topic would fill up for the very devices whose backlog an operator has deleted it to be rid of.
- Each home could ask after its absent sessions' topics. That is a question for each of them in each round, and still loses what retention drops between two rounds.
- The deletion could end the sessions, so that the devices are told. That [drops their queues in other topics](a-session-outlives-its-topic.md).

**What was done.** The forced deletion has ended the subscription, as it does under Pulsar. When the filter is put back, the entries before the topic's start are counted as dropped by retention, which raises `MessagesDropped`. They are counted whether or not the filter would have matched them, as all drops of a device's subscription are.

**Test.** The case `devices/retention-in-a-remade-topic`.
