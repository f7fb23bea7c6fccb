# Ordinary files and host names were misread

**Symptom.** A byte-order mark hid a PEM file's first certificate. `--hosts "meta1, store1"` certified `" store1"`. With a port or a URL in `advertise`, a broker was ready and sent its clients nowhere.

**Cause.** Hosts were strings, and each file was read in its own way.

**Fix.** `transport::Host` and `transport::text`. The second is one call of `encoding_rs`, so UTF-16 works too.

**Test.** `security/files-as-people-save-them` and `security/hosts-as-people-type-them`.
