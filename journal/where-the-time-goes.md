# Where the time goes at full size

**Verdict.** Open: the question is written down, and the run is yet to be made.

## The question

On 40 brokers and 80 storage nodes, how far is the main job from the hardware's limit, which machines finish last and why, and what do the others do meanwhile?
One machine of 32 cores cannot answer that. It carries an eighth of the rate, and has one disk, no network and no slow neighbour. The smallest cluster that can is the brief's own, with 40 machines for its clients.
