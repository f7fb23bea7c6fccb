# A subscription's first loss raised no alert

**Found by** a model tester.

**How it showed.** A device's order was dropped as undeliverable, and `MessagesDropped` never fired.

**Cause.** Most reasons' counters begin with their first drop, and so does any on a broker that has just taken a topic over. Prometheus sees no increase in a series that begins above zero.

**Fix.** The rule also counts a series that did not exist ten minutes before.

**Cost.** A Prometheus that is new, or was down ten minutes ago, reports earlier drops once more.

**Test.** "a first loss, whose counter begins above zero" in `deploy/alerts.test.yml`.
