# A zero on the command line deleted everything

**How it showed.** `retention set NAMESPACE --age 46h --size 0` deleted all acked messages within seconds, and all of any topic without a subscription.

**Cause.** The admin API [refuses these values](retention-of-size-zero.md), but this command writes to etcd by itself and had no such check.

**Fix.** The command refuses a result in which only one of the age and the size is zero, counting a limit that it keeps from before. It also refuses a backlog
of zero that skips.

**Cost.** A script that wrote `--age 0` to keep nothing must now add `--size 0`.

**Test.** The operator's commands in `tests/scenarios/admin_input.rs`.
