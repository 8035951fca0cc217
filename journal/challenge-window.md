# The length of the challenge window

## Problem

A dead zone's 250,000 channels must all exit through 200 claims a block, and each stale exit must be
challenged before it is paid. Every block of the window is also time that honest owners wait.

## Options

| Option | Result |
| --- | --- |
| One window for the zone, with a deadline for filing | Not built. An owner who is offline for the window loses everything, and a flood can cause that. |
| A window per exit, from its inclusion | Not built. A zone that is cut off from the ledger goes on debiting the channel after the window has started. |
| A window per exit, from the zone's acknowledgement or the seal | Chosen. No debit can be released after the window starts, except until the watchtowers see the seal. Filing has no deadline. |

With the last option safety does not depend on the length (see [congestion.md](congestion.md)). The length decides
whether a whole mass exit lands before the first payout, and how long watchtowers may lose the ledger.

## Measurements

`ClaimQueueTest`, with 47 live zones posting books every fifth block and 10 transfer claims in every block.
A challenge is offered in the block after its exit, so none merges with it.

| Stale exits | Blocks until the last claim | Blocks in which windows paused |
| --- | --- | --- |
| 10% | 1,524 | 0 |
| All | 2,770 | 4 |

A window of 1,800 blocks (1 h) would hold the first case only. 3,600 holds both, with 23% to spare, and is the default.
The cost: a dead zone's owners wait 2 W, which is 4 h. In a run on a real event loop and disk, the first exit was
included near block 45, the zone was sealed at 3,645, and the first payout came at 7,245.

## A deadline that does not pause

The seal countdown and the wait for final received cursors count plain heights. Both are answered by books,
which have their own lane, so congestion cannot delay the answer. Followers can then compute both deadlines
from the signed summary, which does not carry the window clock.
