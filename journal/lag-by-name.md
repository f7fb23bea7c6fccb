# Lag by subscription name

**Verdict.** Owners sum their backlogs by namespace and subscription name in a census, and both `/metrics` and the console read
that. The number of series is bounded whatever the number of topics: 200 namespaces, 500 names and 1,000 rows for each broker.

- **Why by name.** "Is billing behind?" is about a service, which uses one name on thousands of topics. Messages and bytes add up
  over topics and brokers, and seconds take the maximum.
- **Not a series for each topic,** as Pulsar has by default. At a million topics a scrape would cost more than the traffic.
  Pulsar's own series exist within the same bound, so its dashboards show something.
- **The console decodes nothing itself.** It only needs the right to observe, which must not reveal a payload. The page asks the admin
  API's `decoded`, which checks the caller's right to that topic.
- **The search keeps no index.** It reads the catalogue's names page by page, so it is never stale and costs no memory while
  nobody searches. Its time grows with the topics.

The figures are those of [one backlog](one-backlog.md). `tests/scenarios/monitoring.rs` checks the alerts with a real Prometheus, and
`tests/scenarios/console.rs` the five questions in a real browser.
