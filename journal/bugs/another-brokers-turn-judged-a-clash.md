# The simulator judged one broker's turn at the end of another's

**How it showed.** Seed 18774900022950 at `ab76675` reported a Key_Shared key that two consumers held at once.

**Cause.** The product was right. A lane that hangs up on a client drops its consumers at once, and closes the connection at the end of the same turn, here 1.3 ms later. The
simulator allows exactly that. But it gave its verdict at the end of any broker's turn, and another broker's had ended first.

**Fix.** A clash is judged when its own broker ends a turn. The seed then keeps every promise, and its trace shows the close.
A clash now goes unreported if its broker dies, or the rival leaves, in the few milliseconds before that. The old check caught such a one only if another broker's turn happened to end.
