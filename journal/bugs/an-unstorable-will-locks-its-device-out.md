# A will that cannot be stored locked its device out

**Fixed at level 2.** Found by an independent test of devices. Every `CONNECT` waits 30 s and gets 0x89. That lasts while the disks are full, or while etcd is away and the will's topic does not exist yet. On full disks the device's own acks might have made room.

**The cause.** A session takes no connection until its will is stored, so that the device's next messages follow it. A will [passes a backlog limit](a-will-locked-its-device-out.md), but is an ordinary publish to storage.

**The fix.** To drop the will would lose it, and simply to publish it later would put "offline" after "online". So a will that is due moves into a queue in its session, which outlasts later connections and a clean start (`mqtt/src/home/wills.rs`).

- Wills are published by a guest of their own. The session's own guest counts from zero with each connection, and would no longer know that a will is stored. That second guest is forgotten with the session, once no will is due for its topic.
- A connection waits for the queue for a second, so that as a rule nothing changes. After that its home admits it to the will's topic only to read, until the will is stored.
- A will's topic joins the session's list only once the will's guest is there. The first version listed it at the `CONNECT`, as level 1 does, and the device then waited for a shard that had never had an owner.
- With 256 wills due, a connection waits as before. Each is charged to its namespace.

A cluster at level 1 cannot save the queue, and still makes the device wait.

**The tests** are `a_device_whose_wills_cannot_be_stored_is_let_in_and_only_its_messages_to_their_topic_wait`, and the cases `devices/will-on-full-disks` and `devices/will-to-a-new-topic-without-etcd`. The simulator catches the planted bug `publish-before-due-will`.
