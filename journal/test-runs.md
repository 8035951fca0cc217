# Runs of the tests and scenarios

Past runs, each on the commit that it names. docs/testing.md describes the tests.

## The test suite

[The test queue](test-queue.md) has the runs since it was built. Before it, on 2 virtual cores of an AMD EPYC (`taskset -c 0,1 bash .ci/run`), the build and its checks take 3 minutes, the tests on real processes 29,
the unit tests 7 and the TypeScript packages 5, or 43 minutes in all.

## `random`

`./nereid chaos --scenario random --zones 3 --rate 1000 --seconds 1800` ran three times on 8 cores: seeds 85 and 86 on commit f42122d, and seed 87 on 588438a. In all, 5,132,532 payments became final under
1,337 faults, with no violation.

## Separate machines

On commit 588438a, 6 zones on 10 machines went through nine power losses that dropped unsynced writes, among them all three watchtowers at once and whole zones with the
ledger. There was also packet loss, a slow disk, and a leader cut off from its watchtowers. 226,667 payments became final, with no violation. A run of commit 475c546 used 6 zones on 18 machines in three regions 80 ms apart. It had power losses that dropped unsynced writes (three
of one machine, two of all at once), 3% packet loss with reordering, disks capped at 100 operations a second, and a region cut off. 235,510 payments
became final, with no violation.

## Busy machines

- `slow-clients` needs spare CPU for its 3 s. On 8 cores, ten runs took at most 1.4 s. On 4 busy cores, one of three runs of an earlier build took 3.5 s.
- On a busy machine the goodput of `overload` was [76% of the capacity](overload.md#why-the-scenarios-results-varied), which fails.

## Groups and gateways

One run each, on a 32-core machine that other jobs kept at a load average of 50 to 300, so no latency here is a benchmark. The history checker found nothing in
the runs that passed.

| Scenario | Result |
| --- | --- |
| `kill-server --zones 6 --gateways 1` | Passed, with a longest failover of 1,677 ms |
| `pause-leader --zones 8 --servers 3 --gateways 1` | Passed. The longest of seven failovers took 753 ms, which is above the goal of 500 |
| `cold-peak --zones 8 --servers 3 --gateways 2 --rate 3000` | Passed: 5,235/s after the restart, with its backlog, and 8,913/s of 9,000; audits within 2 blocks. p99 was 611 ms before and 429 ms after, so the check of recovery says little |
| `read-flood --zones 4 --servers 3 --gateways 1 --rate 500` | Passed: 499/s, a failover of 380 ms, audits within 2 blocks |
| `lasting-faults --zones 4 --servers 3 --gateways 1`, with six watchtowers | Passed. A hung sync failed its check after 11.9 s, a lagging follower after 14.8, an overdue transfer after 20.7, a stalled release after 10.5 and an old audit after 20.0 |
| `lost-group --zones 48 --servers 9 --channels 500` | Passed: 16 zones rebuilt in 10.2 s, then sealed, and 8,000 exits paid exactly |
| `lost-group --zones 8`, with the nodes starved of CPU | Failed: the rebuild took 63.6 s, and transfers stayed unresolved for 31 s. Leaders reported service times of 200 to 1,300 ms and handed over repeatedly. All 8,000 exits were exact |
| `slow-server --zones 8 --gateways 1` | Failed its 75 ms: p99 was 130, 78, 85 and 80 ms under the four faults, and 603, 46, 60 and 66 ms just before them. Each leader moved once |
| The same, at a load average that rose from 30 to over 200 | Passed for the server (50 and 57 ms), and failed for the watchtower (126 and 82 ms, from 37 and 65). Whether the slow watchtower or the other jobs caused that is not known |
| `stale-file --zones 4 --servers 3 --gateways 1 --rate 100` | Passed in 37 minutes: 13 kinds of file, 208 faults, as many key rotations, 16 rebuilds and 216,749 final payments. The totals file did not exist yet when it listed the kinds; it now waits for it |

## Power loss with groups

48 zones on nine servers and three watchtowers, each on its own machine, took 4,000 payments a second for 120 s under `chaos --scenario external`. Power losses dropped the
unsynced writes of one server, all watchtowers with the ledger, all servers, one watchtower, and then all twelve machines. 476,561 payments became final, 2,894 expired, and
the history checker found no violation.

## A model-labelled check of the promises

A model that had not written the code recorded its own client's requests and answers in two runs of 215 s and 119 s. They killed, paused and restored servers, gateways,
watchtowers and the ledger, and added a zone. All 11,396 receipts verified, balances and streams matched them, and eight exits were paid exactly. It made no partition.
It found one stall: a follower that is stopped just after its leader died tells only that leader of its clean shutdown, and then waits for it.

A second model-labelled check ran its own client for 5.5 minutes against commit 12071406, with six zones in three groups, two gateways and TLS, through 22 faults:
kills, pauses and restarts of every role, two erased disks and two kills of all processes, but no partition or power loss.
It found no violation of P1 to P5: all 52,725 payments and withdrawals verified and matched the histories and streams, 21,375 reads were current, 312 audits balanced,
and every transfer was decided within 15.2 s. With every zone server then killed, all 48 exits were paid exactly, 10 of them from stale evidence.

## Scenarios after the fixes since dceecdca

One run each on commit e3a79c92, on 32 cores, with the scenario's timing checks.

| Machine | Seeds | Result |
| --- | --- | --- |
| Idle | 829102 to 829114 | Passed: `slow-watchtower` and `slow-server` with `--servers 3`, `kill-leader`, `pause-leader`, `kill-server`, `kill-all`, `kill-gateway`, `slow-clients`, `partition`, `rolling-restart`, `watchtower-loss`, `ledger-outage`, `clock-skew` |
| Idle | 826401 to 826405 | Passed: `one-way-partition`, `degraded-restart`, `add-zone`, `move-replica`, `drain-watchtower` |
| Idle | 829101 | `hot-zone` [failed](bugs/bug-overload-outlasts-its-cause.md), with a p99 of 343 ms beside the hot merchant |
| Busy | 839101 to 839107 | Passed: `empty-disk`, `corrupt-disk`, `lasting-faults`, `dust`, `read-flood`, and `exit-slow-history` and `exit-lost-watchtower` with 5,000 exits |
| Busy | 839201 | `stale-file` [failed](bugs/bug-stale-file-scenario-never-starts.md) |

Of 68,230 simulation seeds on that commit, 23 failed. Each passed after the fixes that they led to.

On commit ffb785f8, 83 of the 93 scripts that first showed the bugs of dceecdca reported the right behaviour. Nine more did so as adapted copies on db813384, since a fix had changed their set-up or their right answer.
The last is [a first-release wallet's history](bugs/bug-first-release-wallet-misreads-exit.md). A model-run tester's own client and checker found no violation in six fault schedules on ad7f2d16, nor in one
schedule and a rolling upgrade from dceecdca on adbd1ba8 with the later fixes to connections.

## All 51 scenarios

Model-run, once each, with the default seed except for `stale-file`, on a 32-core AMD EPYC. Of the 51 scenarios, 43 passed and 8 failed. None lost a payment or paid a wrong amount.

**With timing checks, on 0875792c.** Four ran at a time, each on 6 or 8 CPUs that nothing else used; other jobs had the last 4 CPUs. The options were the defaults, unless a row names them.

| Scenario | CPUs | Result |
| --- | --- | --- |
| `overload` | 8 | **Failed P1, P3, P4 and its goodput**, which was 25% of 5,514 a second without backpressure, and 137% with it. One read showed a final state as pending, marked `nereid-finality: unknown` outside any fault. Two audits left zones unproved, and at least ten transfers had no verdict for 30.7 s. When these occurred was not recorded. Memory stayed at 935 MiB |
| `lost-site` | 8 | **Failed**: one failover took 1,104 ms against 1,000, and the p99 during two returns was 281 and 225 ms, against a usual 48 and 34. The ledger resumed in 5.1 s, and no payment failed |
| `hot-zone` | 8 | **Failed**: a p99 of 149 ms against 100 |
| `slow-server` | 6 | **Failed** under one fault: a p99 of 202 ms against 75. It was up to 169 ms before the faults |
| `slow-watchtower` | 6 | **Failed** in the first two of three rounds: a p90 of 497 and 263 ms against 100 |
| `lost-credits` | 6 | **Failed** its timing: in the first attempt the payee saw no credit within 2.6 s. The second attempt's exit was exact |
| `grants` | 8 | **Failed** its [restored check](#checks-that-had-become-looser): no racing phone reached its period's limit, since the phones made only 127 payments. The [payee's draws](bugs/bug-draws-delay-payer.md) are the inferred cause |
| `mass-exit` | 8 | Passed in 434 s: 250,000 exits and 25,000 challenges in 1,381 blocks, and all paid exactly, within 125 blocks of the windows' end |
| `ledger-failover` | 6 | Passed: blocks resumed in 1.9 s, and 20,000 exits were paid exactly |
| `lost-site-crash` | 6 | Passed: payments resumed in at most 7.9 s |
| `move-zone` | 8 | Passed, with a longest stall of 860 ms |
| `rolling-restart` | 8 | Passed: all 60,604 payments were final |
| `kill-leader`, `pause-leader`, `kill-server` | 8, 8, 6 | Passed, with failovers of at most 739, 1,675 and 424 ms |
| `slow-clients`, `move-replica`, `kill-all`, `partition`, `drain`, `lost-group` | 8 | Passed |
| `lasting-faults`, `drain-watchtower`, `cold-peak`, `read-flood`, `kill-gateway`, `degraded-restart`, `add-zone`, `one-way-partition`, `watchtower-loss`, `exit-race` | 6 | Passed |
| `exit-flood`, `lost-zone-rebuild`, `exit-slow-history`, `exit-lost-watchtower` | 8, 6, 8, 6 | Passed at a reduced size: `--zones 2 --exits 5000`, at 200, 300, 50 and 200 payments a second. The last two had `--block-interval 50ms --challenge-window 600` |

The misses of `slow-watchtower` and `lost-credits` came in the first 25 s of load, while the nodes were probably still compiling. That was not tested.

**On 87e117b2, with `--zones 2 --rate 300` on 3 CPUs of a busy machine**, the other 15 passed: `empty-disk`, `old-disk`, `corrupt-disk`, `disk-full`, `ledger-outage`, `clock-skew`, `dust`, `random`,
`wallet-exit`, `lost-device`, `last-books`, `equivocation`, `grants-sealed`, `grants-lost` and `archive-outage`.

**`stale-file` [failed three times](bugs/bug-stale-file-scenario-never-starts.md#runs-without-the-readmission-wait)**, and still has no whole run.

**An earlier `mass-exit` failed**, on 9ce781ea with 3 CPUs that builds and another cluster shared at times. All 250,000 exits were paid exactly, but fetching their evidence took 540 s, so the zone was sealed before they were filed.
The last payout came 8,799 blocks after the seal's window, which fails `InsideWindow`. Five audits were 810 to 868 blocks old, against a limit of 800.

### The release

| Check | Commit | Result |
| --- | --- | --- |
| `./nereid demo` in a fresh clone | 87e117b2 | Passed in 81 s on 3 shared CPUs, with the build. Maven's repository was already filled |
| `./nereid test`, with `ReadmeIT` and `ReleasedDataIT` for all three releases | 0875792c | Passed in CI. It was not repeated in that clone |
| The release archive's `bench --clients wallets`, outside the checkout | 87e117b2 | All 4,469 payments were final, at only 150 a second on 3 CPUs. The p50 was 49 ms and the p99 1,363 ms |
| The upgrade from 38d83f2c, and its wallets | Both | See [the measurements](coordinated-upgrade.md#measurements) |

### Checks that had become looser

A second model read each change.

| Check | It had become | Now |
| --- | --- | --- |
| `DiskFaults`, `StaleFile` | They waited up to 120 s for a resumed replica's readmission | They pause the next node at once, as at dceecdca. A stall is a violation, after which the run continues |
| `FaultSchedule` | It waited up to 30 s for every readmission | It isolates a replica at once. **Still weaker than at 38d83f2c**: it accepts [a stall that an exclusion explains](bugs/bug-returning-replica-waits-for-readmission.md) |
| `SyncedWrites` | The parts of a signature between runs of zeros could be anywhere in one write | One piece, with a two-byte token for a run, and only on a watchtower |
| `LostWatchtowerMonitor` | Any missing gauge counted as 0 | Only after the zone has moved |
| `grants` | `device_refusals` was at least a constant 1, and counted a payee's failures | In each round a phone pays exactly its limit and is refused. With timing checks, the racing phones must reach theirs again |
