# Testing shapes in the look-ahead gains nothing

Subject: The engine's state and speed. Status: current.

## Problem

The zone index takes about 165 ns of the engine's 1,000 on one shard of `day`. The look-ahead scans a step's cell to learn which shapes to fetch, and the second pass finds and scans that cell again before it tests them.
A prototype that decided in the look-ahead, with the Vector API, made the engine 1.06 times as fast. We wanted that gain without an incubator module, which slows a cold start.

## What was tried

[The patch](experiments/one-judgment/answers-in-the-look-ahead.patch) has the look-ahead test the shapes of each step within one cell, with the search's own code, and keep the answer for the second pass. Builds took turns on one thread
([Duel.java](experiments/one-judgment/Duel.java)), on a busy machine. All gave the same alerts and digest.

| Build | ns a position, in two duels |
|---|---|
| Unchanged | 764, 796 |
| Answers in the look-ahead | 774, 823 |
| Also no test of either end if no edge's box meets the step's | 772, 817 |

The look-ahead rose from 73 to 106 thousandths of the engine, and the judge fell from 187 to 169. So neither was kept.

## Wrong guesses

- That the second scan costs as much as the first. It finds its cell in the cache and its branches learnt, and takes 10 ns where the first takes 20.
- That the prototype's gain came from its single pass. It must come from the vectors, which test sixteen edges with no branch.

## Since then

Keeping only the look-ahead's list of near entries, and testing shapes in the second pass as before, [saves about 14 ns](memory-of-the-first-pass.md). That is less than these duels could tell from noise.
