# The test of a watchtower's disk use had lost its continuous bound

Found by a model-run review of the tests' history.

**Symptom.** With the archive's packs, `MaintenanceIT` got segments of 512 KiB instead of 128 KiB, and checked the index's limit of 128 KiB only at the end.

**Measured.** One run with the original settings, on 3 busy cores, sampled every 100 ms. Both original bounds fail:

| | Bound | Under load | At a tenth of that load |
| --- | --- | --- | --- |
| Index | 128 KiB | up to 336 KiB | 120 to 148 KiB |
| Log | 384 KiB | up to 1,705 KiB | 623 to 727 KiB |

**Cause.** The last state and credit of each of the 210 channels stay in the log, so that exits need no archive. They alone take about 512 KiB. An index file can be archived only after its
blocks, since reads of the local log must work in an outage too. So both bounds are below what must stay local. Meeting them would make exits depend on the archive.

Moreover, a file is archived only once the limit is exceeded, and a merge adds up to a quarter. In the simulation, with the original settings and 210 channels, the index that must stay local
was 80 to 104 KiB and the log 404 to 565 KiB, without growth over 5,000 blocks. The higher figures under load probably come from the lag of the trim, which that run did not separate.

**Change.** None to the system. `MaintenanceIT` again waits for twice the limit in the archive, and the docs state the condition on `local_index_bytes`. The defaults meet it: the log's index is 23 GiB at most, against 80 GiB.

**Test.** `LocalDiskUseTest` checks the documented bound, the limit and a quarter, at every sample until twice the limit is archived, with settings that meet the condition.
With the original settings it checks 160 KiB at every sample, and 128 KiB for the part that must stay local. On real processes a continuous bound would depend on the machine's speed.
