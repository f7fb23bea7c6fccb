# A member that was stuck kept a share's jobs

**Symptom.** Two workers each took one job at a time. One was stuck, and 199 of 400 jobs were sent to nobody.

**Cause.** A tap took up to 256 messages for each member, and only the edge knew the device's Receive Maximum.

**Fix.** At level 2 the edge names that limit when it asks for a run, and it caps the window of each tap on a share.

**Test.** `a_share_s_member_that_is_stuck_holds_no_more_jobs_than_it_takes_at_a_time`.
