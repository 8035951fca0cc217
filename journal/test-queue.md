# One queue for all tests

**Problem.** `.ci/run` took 39 to 47 minutes on 32 cores, about as long as on 2. Suites and modules ran in turn, because running them together had
[starved the clusters](bugs/bug-starved-test-clusters.md). The goal was 15 minutes, with every test and assertion.

All numbers are from one virtual machine with 32 cores of an AMD EPYC. Except for the result, other builds and tests kept its load average between 70 and 200, so CPU seconds say more than durations.

## Options

| Option | Result |
| --- | --- |
| More Maven forks and threads | Not tried again. Maven has no limit across modules, and the product of its settings caused the starvation |
| Make or GNU parallel | Not tried. Neither gives a job a weight or a set of CPUs, and the reports would need a second program |
| A queue that only counts jobs | Six cluster jobs and five unit jobs, beside 14 cores of other work, left 200 to 400 threads runnable. 16 of about 300 classes and files finished in 5 minutes. In a sample of 5 s, JIT compilers took 14 of the machine's 32 cores. Stopped |
| One JVM for each unit class | A harness class took 15 to 79 CPU seconds, 39 on average over 15. In batches of eight it takes about 9, since the servers' code is compiled once |
| **A queue that gives each job its own CPUs** | Chosen |

With `taskset`, no job can starve another, and a job sees the same number of CPUs on every large machine. A JVM also sizes its pools for them.

The price is coverage of the optimizing compiler. On fewer than 4 CPUs, `ClusterOptions` starts nodes without it and without the vector verifier, as it always did on 2 cores.
Most clusters get 2 or 3. `ExitScenariosIT` and `HotZoneIT` get 8, so they keep the production compiler, and the former its block interval of 200 ms. Nodes that a test starts with `nereid node`, and all unit tests, keep the compiler too.
With 8 CPUs for every cluster, the rows of `.ci/test-costs.txt` would add up to over 20 minutes.

## Parts

- **Launchers.** JUnit's console launcher and `node --test` run the tests, and both write JUnit's XML. The runner only finds, orders and judges.
- **Shards.** An `ExecutionCondition` skips all but every n-th test, so parameter lists split without a list of names. Each shard reports what it skipped, and a test that no shard ran fails the run.
  Claiming tests dynamically would balance better, but a test's predecessors in a shared cluster would then vary between runs. JUnit evaluates no condition for a dynamic test, so `ExitScenariosIT` became parameterized.
- **Order.** Longest first, and no job overtakes one that waits for CPUs. That leaves a few CPUs idle, but a job of 8 cannot be delayed until the end.
- **Lint.** The build took 118 s with the static analysis, on about four cores. The analysis is now a job of 209 CPU seconds that compiles into its own directory.

## Result

One run of `.ci/run` in a fresh clone of 34c48467, on 29 reserved cores while other work had the last three, took **14 min 58 s**, including the download of two tools. The build took 31 s.
Its 145 jobs held 93% of the CPUs and used 15,700 CPU seconds, two thirds of what they held. 4,034 tests passed and 8 failed. Seven failures were defects of that commit, and the eighth was
`HotZoneIT`, whose expected failure no longer occurred on 8 exclusive CPUs. None was a missed deadline. The queue was not timed on 32 cores. On 2, where only a selection was run, the jobs go one at a time, and their durations in this run add up to 130 minutes.

Pinning does not protect a job from other programs. At a load average of 90, two of `ChaosIT`'s 16 tests failed on 3 shared CPUs: a restart took 36 s, and a zone had no leader at the start of a drain.

The next gain is in the jobs that mostly wait: `PartitionHealthTest`, `ProcedureFaultsTest` and `MerchantFaultsIT` hold 2 CPUs for 960 s, and use less than one.

## Wrong guesses

- The first estimate of `MaintenanceIT` was three times too high. A relative class path had hidden the shard condition, so each shard ran every test. `nereid test` passes absolute paths.
- The longest unit tests were expected in `tools/harness`, whose 51 classes take 450 CPU seconds. `DefectTest`, `PartitionHealthTest` and `ProcedureFaultsTest` each take minutes.
