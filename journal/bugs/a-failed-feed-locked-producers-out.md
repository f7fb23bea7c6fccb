# A feed that could not be made locked producers out

**Found by** an independent test of feeds. A feed over 125 topics with a schema each got no answer, and five of those topics then refused the only schema that they had ever had.

**Cause.** The name was reserved first. From then on each producer's attach added its topic's versions to the family, which has room for 120. The creation also checked a whole page of topics again for each distinct history, which took 71 s for 59.

**Fix.** The schemas are counted before the name is reserved, and the refusal says so. An attach adopts nothing for a feed that does not exist. A page is checked once.

**Tests.** `a_feed_over_too_many_schemas_is_refused_before_it_changes_anything`, and the case `feeds/too-many-schemas`.
