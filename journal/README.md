# Journal

One file for each key decision: the problem and how we knew, every option with its numbers, why we chose one,
what failed, and what we guessed wrong. An option without a figure was rejected by reasoning and never built.

`bugs/` has one file for each bug that lost data, gave a wrong answer or wedged a node: what found it, and the fix.
