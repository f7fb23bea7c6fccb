# `storage forget` trusted a seat that knew of damage

**Symptom.** A topic's last message was on two nodes. One was down, and the other had found a gap in its journal. `storage forget` said
that other nodes had read an intact copy of everything, and gave up the only copy with `--yes` alone.

**Cause.** Nobody knows where an open generation ends, so a lost last entry leaves no hole. A recovery hears from a seat that it may have
lost something, but the command did not ask.

**Fix.** A node answers `/admits-loss/KEY` by the same evidence as a fence: a gap in its journal, or a damaged or shortened file. `forget`
and `verify` count such a seat as unseen, and so does one that has no room to show what it has buffered.

**Cost.** One more request for each seat of an open generation, and a new route in `node-api`.

**Tests.** `a_seat_that_has_found_damage_is_no_reason_to_forget_another` in `tests/scenarios/maintenance.rs`, and
`a_survey_admits_that_a_damaged_file_may_have_held_more` in `crates/core/storage-engine/tests/node/damage.rs`.
