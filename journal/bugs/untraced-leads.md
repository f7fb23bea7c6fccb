# Leads that nobody has traced

This page lists what an independent test saw once or twice, or what was found by reading, until it has a control or a test. There is none at present.
