# The chart's Service lost every broker when etcd lost its quorum

**Who found it.** An independent test of outside services, with a forwarder in place of the Service.

**How it showed.** 0 of 8 new clients could publish, although every topic had an owner.

**Cause.** The probe asked `/ready`, which fails without etcd. HAProxy has a second list for that, and a Service has none.

**Fix.** The probe asks `/serving`, which is `/ready` without a broker's need for etcd.

**Cost.** A broker that alone is cut off from etcd stays in the Service. And the disruption budget lets one broker be evicted during an outage of etcd, which its shards then wait for.

**Test.** `the_charts_probe_keeps_a_broker_without_etcd_and_drops_one_without_storage`.
