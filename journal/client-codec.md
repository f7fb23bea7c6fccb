# The client protocol's codec

**Verdict.** Commands are derived with `prost`, and the envelope and a message's metadata are read in place. **This stands.**

**Problem.** At Harbormesh every message crosses the codec eight times in a broker: a send, its receipt, three
deliveries and three acks. The whole cluster has about 16 µs for a message. Pulsar's `.proto` file is not ours to
copy, and a newcomer should not need `protoc` to build.

**Options.** None but the last was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| Generate everything from a `.proto` of our own | The envelope becomes one struct with about sixty optional commands, built and dropped for each frame. Each message's metadata allocates its producer name and key. |
| Write every command by hand | Fast, but some forty commands of varint code that nobody would enjoy reading, nearly all of them cold. |
| **Derive each command with `prost`; read the envelope and the metadata in place** | Chosen. The hand-written part is one field iterator. |

A test counts allocations: decoding a send, reading its metadata and encoding a delivery and a receipt allocates
once, for the body.

**The body is copied once**, into an allocation of its own size. Slicing the socket's buffer would save that copy of
about 300 bytes, but a cached message of a quiet topic would then pin a whole buffer, and the tail cache's bound in
bytes would mean nothing. Rejected by reasoning.

**A wrong checksum is a command of its own**, `DamagedSend`, and not a flag on the body or an error of `decode`. A
flag can be forgotten, and then damage is stored. An error would take the send out of its producer's order, and
deduplication needs to know that it failed before it sees the next one.

**How we know that it is right.** The numbers of the envelope, the metadata and most commands were compared with
the constants in Pulsar 4.2.4's jars. The tests hold frames and key hashes captured from its Java library, and
`bench` runs against Pulsar through this codec.
