# A broker that was cut off from etcd dropped messages by a lifted limit

**How it showed.** A time to live was lifted with 204 while the topic's owner reached storage and clients, but not etcd. Six of twenty later messages expired.

**Cause.** Brokers learn of limits through a watch, and a watch that is cut off looks like one with nothing to say.

**Fix.** Every write of a limit also rewrites one key. Each lane reads that key once a second, and may drop messages for three seconds after it asked, if its
watch has come as far. A request that changes a limit returns once every broker has said that it has heard, or those three seconds have passed. To wait for the
brokers alone would not do, since one whose registration has ended still serves until it is replaced.

Without that lease, a message that is past its time to live is neither dropped nor sent. To deliver it would be wrong if the limit holds, and to drop it would
be wrong if it does not, whereas waiting costs only time. At first its whole subscription waited, so one message that a consumer had not acked stopped all later
ones until they expired too. Now a subscription waits only if such a message is the next in its order. One that has been sent holds up nothing, and one that was
given back to a shared subscription holds up only its key.

What remains could be mended by having no lease: a lift would succeed only once the owner of every shard had heard of it, or had been fenced. That is not built.

**Cost.** One small read of etcd each second for each lane, once a cluster has had any limit. While etcd is away nothing expires or is trimmed, and a
subscription that lags by more than its time to live gets nothing. A change of a limit takes 3.3 s while a broker is dead or cut off, and always with `retention
set` unless it only adds limits. It is refused in the moment after an election in etcd. All changes of limits share one key, so etcd takes them one at a time.

**Test.** `a_broker_without_etcd_drops_nothing` and `an_idle_lane_renews_its_limits_in_time_however_rare_its_heartbeats`.
The tests in `pulsar` whose names begin with `without_etcd` show what goes on meanwhile.
