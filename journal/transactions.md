# Transactions

**Verdict: store only how a transaction ends. That takes two syncs in a row, where Pulsar takes six. It stands.**
