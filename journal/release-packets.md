# Packets on the release path

## Problem

On separate machines a packet costs 25 to 50 µs at each end, which is more than a block's encoding. The plan was one message for each watchtower and round, holding all the group's blocks, the release notice and the read probe.

## What was wrong with that guess

The transport already writes all messages of one pass of the event loop to a peer at once, so a group's blocks shared a packet. An envelope around them would have saved only their frame headers, and would have changed every fault test that drops or observes one zone's blocks.
The extra packets came from timing. A round sent its read probe when it was proposed and its blocks when it had committed, the watchtower answered the probe at once and the blocks after its sync, and each zone probed on its own 50 ms timer.

## Options

Counts are from the simulation (`ReleasePacketsTest`), between one leader and one watchtower: 1,000 payments and 1,000 reads in one second, which made 200 blocks; and 10 idle seconds.

| Option | Packets under load, out; back | Idle, out; back | Result |
| --- | --- | --- | --- |
| 38d83f2c | 420; 419 | 248; 248 | |
| A transport that delays small messages while a connection is busy | Not built | | It cannot know whether another message will follow, so a read just after a lone payment would wait twice for the delay |
| Probe right after the blocks, but take the reads' values at the proposal | Not built | | The watchtower would hold a later block than the values, so every read would be evaluated twice |
| **Take the values after the execution, and answer the probe with the sync** | 220; 200 | 131; 91 | Chosen |

A zone without an uncommitted batch still probes at once, so an idle read is no slower. Under load a read waits for the next commit. The timers of a loop's zones are aligned, a zone whose reads' probes are all answered sends no other,
and an idle one probes every 250 ms.
