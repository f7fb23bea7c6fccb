# Five addresses could fill a port's lobby

**Found by** a model tester, on the real program. It is mended.

**How it showed.** Five addresses opened 512, 129, 32, 8 and 2 silent connections to a broker's HTTP port. A publish from a sixth then took 2.5 s in the median.

**Cause.** Each address may take three quarters of what is left, so five take all.

**Fix.** A lobby has 340 further places, of which an address gets one only if it has no other. Taking a place back from the largest holder was not chosen, since a place may be on another thread by then.

**What it costs.** A port holds up to 1,024 strangers and not 684. During such a flood, an honest address logs in one connection at a time.

**Tests.** `a_few_sources_that_take_all_they_can_keep_no_other_out`.
