# Slow links: charge bytes as they arrive, and reserve only when memory is short

**Verdict.** A connection is charged for the bytes that it has until half of the budget is used, and must reserve the rest of a frame
from then on. A holder's large frames have an account of their own. The input budget is four times what it was, and that matters
more than the rule. **This stands**, and replaces "How to share" in [budgets.md](budgets.md).
`cargo run -p budget --example sharing` repeats the figures, and keeps the rivals.

## The problem

Eighty trucks each uploaded 2 MB at 100 KB/s. Only 25 were stored within the client's 30 s, or 33 if each had its own address, and a
fast neighbour's message of 20 KB timed out behind them. When the trucks downloaded instead, a neighbour's message of 8 bytes waited for
4 s, or for 10 s if they had lost their signal. Before there were budgets, none of this happened.

## The wrong guess

We had chosen that a frame reserves its whole length before it is read. The model that chose it had only senders of 5 MB/s, and only
asked whether a *different* holder was hurt. It did show an honest burst taking 20 s in place of 1 s. We wrote that an operator with slow
senders raises the budget, and did not ask what a stock client does after 30 s.

Our second guess was that charging bytes as they arrive would mend it. It cannot. A photo takes 20 s, so for all eighty to finish within 30 s,
each must be at least half there when the first ends. In 64 MiB, no rule stores them all, and the first table shows that reserving
first is the best one there.

## The rivals

- **Reserve first**, as before. The model gives the same 25 and 33 as the real broker did.
- **Never reserve.** Bytes are charged as they arrive. Beyond a holder's share only its oldest frame is read, so that one can finish.
- **Reserve late**, which ships. Only this one was given a second account for large frames, and that is why its neighbour never waits.

Each cell has the crowd's frames that arrived within 30 s, and then a fast neighbour's longest send. The neighbour has the crowd's address
and sends 20 KB, but in the last two rows it sends 5 MB, and in the last but one it is another holder.

| 64 MiB | Reserve first | Never reserve | Reserve late |
|---|---|---|---|
| 80 trucks at once | 25; 60 s | 1; 14 s | 10; 0.0 s |
| The same from 80 addresses | 33; 0.0 s | 1; 12 s | 21; 0.0 s |

| 256 MiB | Reserve first | Never reserve | **Reserve late** |
|---|---|---|---|
| 80 trucks at once, from one address or 80 | 80; 0.0 s | 80; 0.0 s | 80; 0.0 s |
| 200 trucks at once | 100; 20 s | 2; 10 s | 51; 0.0 s |
| 540 trucks in 90 s | 400; 17 s | 540; 0.0 s | 540; 0.0 s |
| 900 trucks in 90 s | 200; 50 s | 900; 0.0 s | 150; 0.0 s |
| 1,200 trucks in 90 s | 100; 62 s | 4; 54 s | 111; 0.0 s |
| 200 fast senders of 5 MB | 200; 3.9 s | 93; 30 s | 200; 0.0 s |
| 200 stop just short of 5 MB | 0; 1.0 s | 0; 1.0 s | 0; 1.0 s |
| 200 stop after 20 KB of 5 MB | 0; 120 s | 0; 1.0 s | 0; 1.0 s |

No design wins every row. Never reserving carries the most steady load, and beyond it collapses: memory is full of halves of frames,
which finish one at a time. It does that even to fast senders. Reserving first bears an overload best, but counts twice the memory that
slow senders use, and a crowd that has sent almost nothing shuts out its own holder. Reserving late is between them, and is the only one
without a row in which almost nothing arrives or the neighbour waits. It also cannot deadlock, with no rule for that: frames that have
reserved nothing fill half of the budget at most, which leaves their holder room for a quarter, and a budget is never less than five frames.

## Deliveries

A connection with an empty queue cannot be sent just anything: 200 consumers that never read would each take 5 MB. So a message of up
to 8 KiB always passes, and a larger one reserves its room once its size is known. Deliveries then never take a holder past its share.
That ended two rules: closing an overdrawn holder's largest connection, and forgiving it one frame. Now only a connection that piles up
replies is closed, and only when the whole budget is used.

## Three more ways in which a slow link was closed

- Linux reports room in a socket only when a third of its buffer is free. A reader of 160 KB/s behind a buffer of 4 MB so looked stalled.
  The lane now tries a write each second on output that has not moved.
- The keep-alive heard only whole frames, so an upload that took over a minute was closed. A link that has carried large frames for
  10 s and still moves them now counts as heard, and is sent pongs, as a throttled one is.
- A caller had 1 s for its handshake, in place of 5 s, while many others from its address waited. That is just what a fleet behind one
  gateway does after a failover. The rule protected no other address, and is gone. We found this one by reading.

## What it costs

A lane can hold 256 MiB of input and 128 MiB of output, where it held 64 MiB of each. Under 200 unfinished frames a broker peaked at 474 MiB
for 192 MiB that were charged, because a buffer that grows by doubling leaves its old copies with the allocator for a while. Giving a reserved
frame its whole buffer at once brought that to between 364 and 390 MiB. What TLS keeps of a blocked connection's output, 64 KiB at most, is no
longer charged: it is less than the kernel keeps, and a thousand slow links would have filled their holder's share with it.

A lane's time had a rule of its own, an equal slice for each holder in a long turn. It is now a budget like the others, of microseconds. A holder
that is alone gets what it got before, and a turn with thousands of holders, which had no end, now has one. We chose this by reasoning.
