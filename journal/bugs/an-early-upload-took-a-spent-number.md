# A schema that was uploaded before its feed took a spent number

**Found by** an independent test of [the floor](a-deletion-gave-a-schemas-number-away.md). Reading the code showed two more of its kind.

| How it showed | Cause | Fix |
|---|---|---|
| A feed gave a source's spent numbers out again. | An upload had begun its index before the floor rose. | The feed's declaration lifts that index to the floor (`floor::lift_uploads`). |
| So did a feed within a deleted wider one, once the wider one's schemas were deleted. | Its own early upload came into force. | That upload goes with the wider feed's schemas. |
| A deleted source's numbers changed their meaning. | Deleting an upload to a feed that never existed forgot the indexes under its prefix. | Only a declared feed has sources. |

**Cost.** If the floor has risen between an upload and its feed's creation, the schema gets a new number, and the old one finds none. To refuse such uploads would have broken scripts, and mended no stored index.

**Tests.** `a_schema_that_was_uploaded_before_its_feed_takes_no_spent_number` and the two after it.
