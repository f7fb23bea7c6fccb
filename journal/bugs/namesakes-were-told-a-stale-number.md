# Two subjects with one producer name were told a stale last sequence ID

**Symptom.** Producers of two tokens' subjects used one name on one topic. After a takeover one was told -1 although 4 was stored. An application
that resumes from that answer sends its last messages twice.

**Cause.** A successor replays the entries after the last checkpoint, and only the name inside an entry said who sent it. With two candidates, its
number counted for neither.

**Fix.** While a name has such a namesake, the broker adds a *mark* to the metadata of its entries: a hash of the sender and the message under the
topic's secret key. The replay credits an entry to the name whose mark it has. Nobody can forge one.

**Rejected.** To refuse the second subject would let any token [block another's producer](stolen-name.md).

**Cost.** Those entries are copied once, grow by 11 bytes, and reach consumers with a field that they pass over. Older entries have no mark, and
count for neither as before. So do the few that were in flight when the namesake first came, for the 80 ms until the next checkpoint.

**Test.** `each_subject_is_told_its_own_last_sequence_id_although_two_use_the_name`.
