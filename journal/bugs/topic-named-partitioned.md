# A topic named `partitioned` could not be deleted

**This is mended.** Nothing was lost.

**Cause.** Pulsar lists a namespace's partitioned topics at `/{tenant}/{namespace}/partitioned`. That route took every method, so a `PUT` or a `DELETE` never reached the topic of that name.

**Fix.** The listing is the topic route's `GET`. The names `.` and `..` are escaped in the URLs and redirects that we make, since clients and proxies would resolve them.

**Tests.** `no_route_hides_a_name` compares every pair of routes, and the case `admin/odd-names` uses each route's words as names.
