# An outage paged nobody

**Fixed.** `deploy/alerts.yml` promises a page when traffic has stopped, or when one more failure would stop it. With every broker dead, only `NodeDown` fired, as a ticket. With a whole zone dead there were only tickets too, and nothing watched the proxy.

## Cause

The pages for stopped traffic came from the brokers' own metrics, and a dead node exports nothing. The rules' test gave every series a bad value, but never took one away.

## Fix

The new rules count the living, and page when the count is too low or absent. Each storage node exports its failure domain, and how many seats of an ack quorum that domain may fill, so the rules can count quorums without a broker. The proxy serves HAProxy's own metrics.

| Option | Why not |
|---|---|
| Make `NodeDown` a page. | One dead node of eighty needs nobody at night. |
| Page when the console says that a zone could not be lost now. | It needs a living broker, and it says no after the loss of any one storage node, until repair ends. |
| Label Prometheus's targets with their zones. | That is a second copy of each node's `rack`, which can be wrong, and it does not know a full or draining node. |

## Tests

`a_lost_zone_and_each_outage_that_follows_it_page` kills real nodes under a real Prometheus. `deploy/alerts.test.yml` takes series away step by step, and `proxy/metrics-count-the-brokers` reads the shipped proxy's metrics.
