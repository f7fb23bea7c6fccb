# A will that cannot be stored locks its device out

**Open.** Found by an independent test of devices. Every `CONNECT` waits 30 s and gets 0x89. That lasts while the disks are full, or while etcd is away and the will's topic does not exist yet. On full disks the device's own acks might have made room.

**The cause.** A session takes no connection until its will is stored, so that the device's next messages follow it. A will [passes a backlog limit](a-will-locked-its-device-out.md), but is an ordinary publish to storage.

**No fix was tried.** To drop the will would lose it, and to publish it later would put "offline" after "online". A fix must let the device in to read, keep the will in the session's state, and hold back only its publishes to the will's topic.

**The tests** are the cases `devices/will-on-full-disks` and `devices/will-to-a-new-topic-without-etcd`, which are expected to fail.
