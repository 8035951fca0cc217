# The scenario `stale-file` failed before its first fault, and then on its own timeout

**Found by** running every scenario. CI leaves this one out, since it takes over half an hour.

**First cause.** It waited for two kinds of file that the archive had before it stored packs. dceecdca has the same list. It now waits for a pack and for an archived part of the index.

**Second cause.** The next run (`--rate 300 --seed 839201`) passed 76 faults, and then a watchtower did not serve a merchant's 63,515 credits within 120 s. That limit covered the read of a history that grows with each of
the 16 passes. A copy of the scenario that repeated the fault `PARTLY_OLD` on the watchtower's files, and logged each page, failed in the same way, on 4 busy cores:

| Credits | Pages | Failed or empty pages | Time |
| --- | --- | --- | --- |
| 9,785 | 54 | 0 | 15 s |
| 27,298 | 94 | 0 | 27 s |
| 44,444 | 179 | 0 | 52 s |
| 71,441 | 431, up to credit 58,284 | 0 | 120 s, the limit |

No page took more than 0.9 s. The first run's logs were not kept, so it is only inferred to have had this cause.

**Wrong guess.** That the resumable rebuild of the index had stopped.

**Undone fix.** For one release, only the failed and empty pages of a read counted toward its 120 s, so the scenario no longer failed on slow reads. That weakened the test, while the fault was the reads' cost:
each record decoded and hashed a whole block. The limit again covers the whole read, as at dceecdca.

**Tests.** The scenario itself. `FileFaultTest` pins the names of the kinds, and makes each of them partly old on the simulator.

**Runs with the weaker limit.** A copy that starts at the third fault (`--zones 4 --servers 3 --gateways 1 --rate 300 --seed 839201`) passed `SWAPPED` on the running and the stopped node, and `FOREIGN` on the running one: 60 faults
and three rebuilds. It was stopped for lack of time. The other nine passes have not run on real processes since the archive stores packs. At `--rate 100` the totals file did not appear within the first wait's 120 s.

**Runs with the restored limit.** Both used `--zones 4 --servers 3 --gateways 1 --rate 300 --seed 839201`, on 8 shared cores at a load average of 35 to 85. The first failed before its first fault: a watchtower now merges the rows of busy
channels in memory, so those of 2,000 shoppers never reached the 1 MiB that writes the totals file. With that threshold counted before merging, the second injected 69 faults, and completed 3 of the 16 passes
before it was stopped after 10 minutes. Its one violation, the exit of a watchtower that was starting, coincides with that stop's SIGTERM, which is the inferred cause. No run has reached the end.

**Five more runs**, with the same options, on 4 cores that builds and tests shared, at a load average of 40 to 150. None found a wrong answer, and none reached the end.

| Run | Ended in pass | With | Cause |
| --- | --- | --- | --- |
| 1 | 2 | No file `released/backfilled` in 120 s | The second run, which was stopped, showed a backfill of 0.7 MB/s, with a pause of 100 ms after each small segment. It is now paced by bytes. That was a wrong guess for this failure |
| 3 | 2 | The same | The scenario killed the node at each poll for the file, and a backfill starts only after a second. It now waits for the file first, within the same limit |
| 4 | 2 | No payment in 120 s | It paused the leader just after it had resumed an excluded replica, which [needs that leader](../../docs/security.md) for its readmission. It now waits for the readmission |
| 5 | 3, after 13 minutes | No file `released/backfilled` in 120 s | Three rebuilt replicas had copied about 100 MB each of the zones' whole history, and were not done. The last 40 MB took 150 s. The archive had 2,890 packs, so it is inferred that each answer held one small pack |

**That inference was wrong:** answers already spanned packs. By the code, each archived block cost a search for a local copy in every index run, and a check of every later block of its chunk against every later key,
of which the scenario adds one for each fault. A scan now takes blocks from the decoded chunk, and the pause for the rate limit overlaps the read. Three replicas then copied 8 to 10 MB/s each, instead of 0.3. The changes were not timed alone.

**The next run** passed 12 of the 16 passes, in 47 minutes. In pass 13 it had injected 938 faults, and 928,060 payments were final without a wrong answer. A watchtower then took 114 s to restart, and did not serve 173,102 credits in the next 120 s.
Its logs were not kept, so the cause is inferred. The pass had deleted the archive's two markers in turn on the running node, which then takes the archive for unmounted and stops trimming. So it did not rewrite the two trim points that were deleted next,
and after the restart fetched its whole history from its peers. A running node now restores a missing marker. `FailingMountTest.markersThatAreLostInTurnAreNoUnmount` fails without that.

With that fix, a copy that starts at pass 13 passed the last four passes on a new network: 295 faults in 10 minutes. **No single run has reached the end.** The history's read took 54 s in pass 12, and grows with each pass toward its limit of 120 s.

**A model's comparison with dceecdca.** The faults, the limits and the checks after each fault and pass are the same, and there are more kinds of file. Two waits are new:

| Wait | Verdict |
| --- | --- |
| For a file, before the node is stopped | As strict: it is inside the same 120 s |
| For a resumed replica's readmission, before the next fault | **Weaker.** dceecdca paused the leader at once, and payments had to go on. Since [exclusions](../../docs/security.md) that is a second fault. The wait also passed on any answer without the metric, and now requires the value 0 |

## Runs without the readmission wait

That wait is removed, so the scenario is as strict as at dceecdca, and fails. Three model-run runs had `--servers 3 --gateways 1 --seed 839201`. None found a loss or a wrong answer, and **none reached the end**.

| Commit | Options; CPUs | Passes | Failures |
| --- | --- | --- | --- |
| 9ce781ea | `--zones 4 --rate 300`; 3, shared with builds | Stopped in pass 2 after 16 minutes, as too slow to finish | Two stalls of 120 s while a replica was paused |
| 9ce781ea | `--zones 2 --rate 160`; 3, and 2 for the last 2 minutes | Ended in pass 9, after 46 minutes, 665 faults and 378,727 final payments | Four stalls. Then the watchtower did not serve 71,580 credits in 120 s. It was fetching damaged blocks and rebuilding a damaged part of its archived index |
| 0875792c | The same, from pass 11 on; 2, shared with builds in the second half | Ended in pass 13, after 29 minutes and 216 faults | One stall. Then a restarted server, which took 47 s to listen, had not caught up after 120 s. The builds are the inferred cause |

The logs show the cause of three of the seven stalls: a pause lasted over 1 s, and the next one came [before the readmission](bug-returning-replica-waits-for-readmission.md). The other four were not traced. The first two runs had the restored checks on top of their commit.
