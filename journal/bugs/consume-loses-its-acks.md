# `consume` reported success although its acks were lost

**How it showed.** `ledgerline consume --subscription S --count 1` exited with 0 when its broker restarted between the delivery and the ack, and the message came again.

**Cause.** It stopped waiting for receipts when it lost its attachment, and took a refusal for a receipt.

**Fix.** Before it ends, it sends again every ack that has had no receipt, and fails if five attempts do not save them.

**Cost.** After a broker's failure, `consume` ends only once it has attached again and saved its acks, or has given up.

**Test.** `consume_saves_its_acks_although_its_broker_restarts`.
