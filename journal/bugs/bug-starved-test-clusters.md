# The test suite starved its own clusters

**Found by** a run of `.ci/run` on dceecdca, on an otherwise idle machine of 32 cores. The same commit had passed before.

**How it showed.** `mass-exit` left transfers unresolved for 31 to 33 s without a fault, and a rolling restart refused three payments with
`link_down`. Both passed alone, where `mass-exit` reached its fault after 3.6 s instead of 37.5 s.

**Cause.** Five settings multiplied each other: three suites, four modules, four forks, two JUnit threads, and a pool of four in
`ExitScenariosIT`. Node's runner added one process for each test file. By those settings about 25 clusters of a dozen JVMs could run at once,
beside 16 JVMs of unit tests, some of which use every core. A zone that gets no CPU time for 2.5 s is down, as far as its peers can tell.

**Fix.** The suites and the modules of the tests on real processes run in turn. One number, `NEREID_TEST_JOBS`, sets the forks, JUnit's
threads in `tools/testkit` and Node's concurrency. No test's limits, timing, workload or seed changed.

[One queue with exclusive CPUs](../test-queue.md) later replaced that.

**Rejected.** A semaphore in `LocalCluster` would pack the tests better. But the wait would count against each test's timeout, and tests that
start nodes with `nereid node` would bypass it.

**Result and cost.** On 24 cores, while the other 8 were busy, a run with six clusters passed in 28 minutes: 6 for the unit tests, 12.5 for those on real
processes and 8 for TypeScript. A count of ledger processes every 5 s never exceeded six. The old suite, with fewer tests, took 14 minutes on 32 cores. Its
peak was not measured, and no test checks the bound.
