# An admitted change of schema gave consumers wrong values

**Symptom.** Under `FULL`, a field of one record in a union went from long to string, and a running Python consumer read "24000" as 5. After a decimal's scale changed, Java read 12.5 as 1250.

**Cause.** The check took any branch whose fields fitted, and never looked at logical types, at defaults' values, or at the fields of a native Protobuf schema.

**Fix.** [It follows the specification and the decoders](../schema-check.md).

**Test.** The cases in `schemas`, and `records/tests/avro.rs` and `protobuf.rs`.
