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

Only the archive was adopted then. I guessed that the verifier's warm-up kept the compiler from the
replay; with spare cores it does not. Parallel loading may help on idle cores, which this machine did not have, so it
was removed.

The benchmark's restarts were slower: 7 s with 5,000 channels and 11 s with 260,000, without the
archive, at load averages of 120 and 195 and straight after a saturating load. The first did not
reproduce: the same steps took 2.4 to 2.9 s at a load average near 95. A restart can also replay up
to 1.25 times the snapshot's size in log. A lower bound would cost more snapshot writes at every
load, and was not tried.

## Ten nodes on two cores

The test suite must pass on 2 cores. There `kill-all` needed 28 s until its ten JVMs listened, against
a bound of 30 s, and `mass-exit` and `wallet-exit` left transfers unresolved for 35 s without any fault.

These figures are from two virtual cores of a machine whose other cores were busy. The same start
took 4.3 to 6.2 CPU-s from one minute to the next, which hid every small gain in alternating runs. So
the variants of one table ran **at the same time on the same two cores**, three times, and only their
CPU times are compared. The node is a replica with a few seconds of log.

| Variant | CPU-s until 3 s after it listens |
| --- | --- |
| No archive | 5.93, 6.21, 5.92 |
| A static archive | 4.86, 4.79, 4.56 |
| That, with the signatures removed from the Corretto and BouncyCastle jars | 4.31, 4.71, 4.33 |
| That, without the vector module and so without the verifier's warm-up: the base of the rows below | 3.44, 3.63, 3.31 |
| An ahead-of-time cache with linked classes and method profiles instead | 3.55, 3.10, 3.32 |
| The same without the profiles | 3.14, 3.56, 2.99 |
| All compilation thresholds times 4 | 2.77, 3.23, 2.88 |
| C2's thresholds times 10 | 2.84, 3.22, 2.89 |
| No transparent huge pages | 3.61, 3.44, 3.53 |

| Variant, with unaltered jars and the vector module | CPU-s until it listens | Time to create |
| --- | --- | --- |
| Before | 6.20, 5.30, 4.83 | |
| The warm-up delayed: the base of the rows below | 5.98, 5.32, 4.42 | |
| **A dynamic archive** | 4.41, 3.53, 2.78 | 7.7 s |
| A static archive | 4.35, 3.41, 2.71 | 16.4 s |
| An ahead-of-time cache | 4.94, 3.78, 3.19 | 12.7 s |

- I expected the most from the ahead-of-time cache. With an incubator module, JDK 25 does not archive
  the module graph, which class linking needs. Even without that module the gain was within the noise.
- What remains is flat. The compilers take about 40%. On the main thread, Jackson takes 0.25 s, the two
  native TLS and signature libraries 0.1 s each, and Netty 0.07 s. Generating codecs takes 0.3 s in all.
- One merged jar showed no gain in alternating runs. Unsigned jars gain about 7%, and were rejected
  because we would ship altered libraries.
- `Address` used BouncyCastle's Base32, so a node verified that signed jar on its event loop at its
  first request. `Address.parse` had 0.2 s a node in the profile. It now uses Commons Codec; the change
  was not timed by itself.
- The warm-up costs about 0.8 CPU-s, partly before the node listens. It now starts three times the
  duration of the start later, so a starved machine postpones it most.

### The JIT compiler after the start

With the archive, `kill-all` still failed: the nodes listened sooner, and then needed over 30 s for the
backlog. At 100 payments a second both cores stayed saturated. C2 took a quarter of the time, and the
code that waits for it runs with profiling. One run a row, 2 zones, with the archive:

| Nodes' options | Until all listen | Kill until healthy | CPU-s of the run | P4 |
| --- | --- | --- | --- | --- |
| Production, as of then | 18.3 s | 50.5 s | 149 | Failed, 33 s |
| Compilers at nice 0 | 23.1 s | 39.6 s | 144 | Passed |
| C1 only, in the client too | 12.5 s | 21.0 s | 87 | Passed |
| Production, with less inlining and lower thresholds | 16.8 s | 46.6 s | 136 | Passed |
| That, with C2's thresholds ten times the JDK's | 12.8 s | 24.8 s | 95 | Passed |
| That production row, with `Tier3DelayOn=1` and two compiler threads | 12.8 s | 29.4 s | 105 | Passed |
| **C1 only at nice 0, no warm-up, Commons Codec** | 8.7 s | 16.0 s | 54 | Passed |

High thresholds still failed `mass-exit` in one of two runs, with 13 nodes. C1 failed it once too,
while another test suite took 40% of its two cores. High thresholds also contradict what a
node with its own cores needs ([payment cost](payment-cost.md)). So the launcher of a **local** cluster
uses C1 only on fewer than four cores. Deployed nodes and `nereid bench` never do. The price: on such a
machine, the tests on real processes do not run C2 or the vector verifier, except for
`ReleaseArchiveIT`'s deployment and the benchmark's tests.

On one core, `mass-exit` did not get past its preparation within 135 s. Leaders had up to 300 connections in
the kernel's accept queue. I guessed that Netty's 16 accepts per iteration were the cause; with 256 the queue
was no shorter. Thread dumps showed a loop that was busy with ordinary work, and not stuck.

### Result

Alternating runs on two cores:

| Case | Before | After |
| --- | --- | --- |
| `nereid demo`, with that period's other changes too | 48.5, 49.3, 47.1 s; 92 to 96 CPU-s | 20.3, 20.6, 22.2 s; 37 to 41 CPU-s |
| A follower with 260,101 channels, 40 MB of snapshot and 44 MB of log files, from SIGKILL until it has caught up. Production options, without and with the archive | 5.4, 4.8, 4.6 s; 7.1 to 8.1 CPU-s | 3.2, 3.2, 3.4 s; 5.1 to 5.4 CPU-s |

## Who writes the archive

| Option | Verdict |
| --- | --- |
| Each node, at its exit | Rejected on paper: a killed node writes none, and 144 copies share no pages. |
| A class list in the repository | Rejected: thousands of generated lines that go stale. |
| The release archive | Impossible: the file is valid for one build of the JDK. |
| An optional command that recorded `nereid demo` | Used at first. It took 28 s and 96 CPU-s, and neither the tests nor the defaults had it. |
| The first command, from `TrainingRun` | Chosen. Seven nodes and five commands in one JVM take 8 s on 2 cores. |

The file appears by a rename, under a lock, and nodes only read it. Its name depends on the JDK, and a
changed jar renews it. A directory of classes cannot be archived, so `nereid test` starts its nodes
from the built jars too.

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

The commands' own archives have since been replaced by the one above.

### Support lookups

`nereid support` took 3 to 6 s at a load average near 100, against a target of 1 s. The launcher had not given it, or `operator`, the client options, so both
loaded the native signature library and ran the optimizing compiler. The rest was the libraries' initialization, one after the other; the requests themselves took tens of milliseconds.

Medians of five alternating runs against `dev --tls`, on 5 cores of a machine with a load average of 30 to 46:

| Command | Change | Wall time | CPU time |
| --- | --- | --- | --- |
| `support ID` | None | 1.58 s | 3.60 s |
| | The client options | 1.26 s | 1.91 s |
| | That, `LibraryPreloader`, and a lookup over TLS in the training run | 0.87 s | 1.85 s |
| `wallet balance` | None; then the last two changes | 1.07 s; 0.75 s | 1.60 s; 1.65 s |
| `operator restart --dry-run` | None; then all | 1.36 s; 0.87 s | 2.94 s; 1.90 s |

Loading on other threads had shown no gain above, when the machine had no idle core. In other runs, the JDK's TLS instead of BoringSSL was slower, 1.08 s against 0.98 s. An ahead-of-time
cache trained on this very command took 1.06 s without the launcher's 0.08 s, against 1.31 s with it. It would add 10 s and 48 MB to each installation, and was rejected.
