# Under TLS a device's goodbye was dropped

**Symptom.** In a secured cluster under load, up to four of five trucks that disconnected properly left a will, and lost their last message at QoS 0.

**Found by** a model tester.

**Cause.** A device that closes with a message unread sends a reset behind its `DISCONNECT`. `Tls::decrypt` met that reset in the read that had decrypted the last bytes, and returned only the error. Every protocol reads through it. WebSocket's reader did the same at a bad frame.

**Fix.** A read that has bytes returns them, and keeps the error for the next. That costs nothing.

**Tests.** `the_last_bytes_are_read_before_a_reset_or_a_bad_record_that_follows_them` and `the_data_before_a_bad_frame_is_read`.
