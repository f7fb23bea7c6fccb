# `ledgerline consume` acked encrypted messages, and showed wrong keys

**Symptom.** It printed ciphertext as if it were the payload, and acked it, so the subscription's real consumer never got the message. With `--verbose`, each message of a batch had the first one's key.

**Cause.** Its guard listed what it could not read, and left encryption out. It took the key from the batch.

**Fix.** It prints only what `Body::uncompressed` gives, so it now reads compressed messages too. Each key comes from the message's own header.

**Test.** `operator/consume-encrypted` and `operator/consume-keys`.
