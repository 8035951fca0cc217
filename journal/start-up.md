# The start of nodes and commands

## Problem

A replica with 260,000 channels must serve within 5 s of a restart, and 144 may start on one
machine. A start took 2 s and 6 CPU-s before any state, and a command over 1 s. Figures are from a
32-core virtual machine at a load average of 80 to 130, three alternating runs each. Earlier trials
are in [transport](transport.md#start-up) and [the wallet's store](wallet-store.md#start-up-of-the-cli).

## Nodes

From the start of the process until it has caught up:

| State | Change | Wall time | CPU time |
| --- | --- | --- | --- |
| A few channels | None | 2.4 to 4.5 s | 5.7 to 7.4 s |
| | A static class archive | 1.6 to 1.7 s | 3.7 to 3.9 s |
| | BouncyCastle's jars unsigned, without the archive | 2.5 to 2.8 s | 5.5 to 5.8 s |
| 260,000 channels, 54 MB of snapshot | None | 3.8 to 4.2 s | 8.1 to 8.6 s |
| | Signature and JSON libraries loaded on other threads | 3.5 to 4.7 s | 8.7 to 9.3 s |
| | That, and the archive | 2.6 to 4.1 s | 6.6 to 7.7 s |
| One channel, up to 31 MB of log | None | 2.8 to 3.8 s | 7.3 to 7.4 s |
| | No warm-up of the vector verifier | 3.1 to 5.1 s | 6.9 to 7.3 s |
| | `-Xms256m` | 2.8 to 3.7 s | 6.9 to 7.3 s |
| | Six compiler threads instead of three | 2.9 to 3.8 s | 7.7 to 8.9 s |

Only the archive was adopted. I guessed that the verifier's warm-up kept the compiler from the
replay; it does not. Parallel loading may help on idle cores, which this machine did not have, so it
was removed.

The benchmark's restarts were slower: 7 s with 5,000 channels and 11 s with 260,000, without the
archive, at load averages of 120 and 195 and straight after a saturating load. The first did not
reproduce: the same steps took 2.4 to 2.9 s at a load average near 95. A restart can also replay up
to 1.25 times the snapshot's size in log. A lower bound would cost more snapshot writes at every
load, and was not tried.

## Who writes the archive

| Option | Verdict |
| --- | --- |
| Each node, at its exit | Rejected on paper: a killed node writes none, and 144 copies share no pages. |
| Every build | Rejected: it takes 28 s and 96 CPU-s here, which about 50 starts repay. |
| A class list in the repository | Rejected: thousands of generated lines that go stale. |
| `nereid cache`, once after an installation | Chosen. It records the classes of `nereid demo`. |

The file appears by a rename and nodes only read it, so concurrent starts and read-only
installations are safe. Each build of a checkout has its own directory. With an archive of other
jars a node logged a warning and served, and a command also ran with a truncated one.

## Commands

| Command | Change | CPU time before | After | Adopted |
| --- | --- | --- | --- | --- |
| `audit` | The wallet's options: no optimizing compiler, no native library, a dynamic archive | 4.5 to 4.7 s | 1.9 to 2.0 s | Yes |
| `wallet pay` | An ahead-of-time cache instead of the dynamic archive | 1.7 to 2.0 s | 1.8 to 1.9 s | No |
| | The static archive instead | 1.7 to 1.9 s | 1.8 to 2.1 s | Where it exists, for read-only installations |
| | BouncyCastle's jars unsigned | 1.8 to 2.2 s | 1.6 to 1.8 s | No: we would ship altered jars |
| `wallet balance` | Libraries loaded on other threads (median of 12) | 1.80 s | 1.87 s, and no clear change in wall time | No |

So `wallet pay` is no faster than before. It loads 4,400 classes, and its time is spread over the
initialization of picocli, Jackson, BouncyCastle and Netty. A program that pays often should use an SDK.

Two commands could write the dynamic archive at once. The writer now holds a file lock.
