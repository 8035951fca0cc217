# Runs of the tests and scenarios

Past runs, each on the commit that it names. docs/testing.md describes the tests.

## The test suite

On 2 virtual cores of an AMD EPYC (`taskset -c 0,1 bash .ci/run`), the build and its checks take 3 minutes, the tests on real processes 29,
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
