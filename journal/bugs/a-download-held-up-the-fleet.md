# A few downloads held up devices that did not want them

**Symptom.** Twelve slow trucks fetched a map of 20 MB. Twenty that had not subscribed to it waited 44 s for an order of 100 bytes.

**Found by** an independent test of [the fix that brought it in](a-device-got-no-chunked-message.md).

**Cause.** Every subscriber reads all of its topic, and needed the memory for the whole message before its filters were looked at.

**Fix.** A message that must wait for memory is shown to its subscriber's outlet, which acks it if no filter wants it. A large one is now let in only if it fits, so downloads leave room for small messages.
A large batch of several messages still waits, since its keys are inside.
A device that takes nothing for 30 s gives its memory up if another such message would not fit. Ten minutes were tried for the sake of slow links, and let twelve frozen trucks hold up a healthy one.

**Test.** `devices_that_freeze_within_a_download_soon_give_way`, `downloads_that_fill_the_memory_hold_up_no_device_that_does_not_want_them`.
