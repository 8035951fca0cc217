# The title tree and the checkpoint stall

## Problem

Every checkpoint has the root of a Merkle sum tree of all titles. Each ledger block makes every replica of every zone close its epoch at the
same moment. At 260,000 channels and 625 payments/s, about 2,000 changed leaves need about 18,000 hashes: an estimated 7-20 ms in which no
payment moves anywhere, every 2 s. That is enough to reach the 99th percentile.

## Options

| Option | Verdict |
| --- | --- |
| Hash everything at the checkpoint | `baseline`. Simple, and the tree stays frozen for title proofs |
| Compute the root on a worker, and sign it in a later block | Removes the stall at any load. It changes the checkpoint format and both audit verifiers, and delays the audit by a block. Not built |
| Update the tree with every block | About 18 hashes per changed leaf on all three replicas: an estimated 8 µs a payment in a busy zone |
| Hash the lower 8 levels in slices, during the last quarter of the epoch | Chosen. The root is a pure function of the titles, so replicas may slice differently. Its gain was not measured by itself |

Slicing costs one thing: while the tree is between two checkpoints, a title proof is answered with `unavailable` and a retry hint. The overwritten nodes [are now kept](bugs/bug-ledger-outage-stops-title-proofs.md).

## A wrong guess

Slicing first ran whenever many leaves had changed. With 25,000 channels and 25,000 payments/s in a zone, every prepared leaf was stale again
by the checkpoint, so it was pure overhead. It then ran only while at most half the leaves had changed. Such a dense zone still stalled: at
100,000/s, the p99 of seconds with a checkpoint was 20-45 ms above that of the seconds between.

## Dense zones

The mistake was the timing, not the slicing. In the last twelfth of an epoch only about a sixth of those leaves change again, so a dense zone
starts then, with slices of an eighth of its changed leaves. Slices follow batches, so an overloaded zone gets few of them: with batches
50 ms apart and slices of a twelfth, 70% of the hashing was still at the checkpoint. The effect on p99 was not measured by itself.

## On a worker

At full size the tree still took 6.2 ms of a leader's loop for each zone and epoch, in slices of over 1 ms and a burst at the checkpoint. The lattice hash was flushed at every fourth entry, for the replicas' comparison.
In a profile of 16 zones at 6,000 payments a second, the two were 4.7% and 3.9% of a server's CPU time, all on the loops.

The loop now copies the changed rows, 256 at a time, and a worker hashes them. In the last sixteenth of the epoch it hands over every 16 rows, and the worker hashes up to the root. Whoever needs the tree first runs
the steps that remain, so the result does not depend on the worker. Both together were then 4.8% of the CPU time, on the workers. The two profiles had different rounds and machine loads.

| Rejected | Why |
| --- | --- |
| One job shortly before the checkpoint | All groups of a server would take a core each for 40 ms, at the same moment |
| A worker computes an overlay that the loop installs | Installing it costs the same cache misses as hashing |
