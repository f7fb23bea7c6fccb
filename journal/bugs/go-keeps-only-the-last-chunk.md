# Go kept only the last chunk of Python's message

**This is open, and is the client's.** The stored message is whole.

**How it showed.** While a fixture was being written, Go 0.21 gave out 1,048,642 bytes of a message of 6,291,475 that Python had sent in two chunks.

**Cause.** Go's client puts the chunks together, but reads from the result only if the metadata has an uncompressed size. Python's and C++'s clients set that only when they compress.
A broker passes the metadata on as it is, so Pulsar probably has the fault too; we did not run it there.

**Remedy.** Have such producers compress. `feeds/go-reads-pythons-chunks` keeps the failure.
