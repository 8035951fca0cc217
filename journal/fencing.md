# Old replicas beside a rebuilt zone

## The problem

`lost-zone-rebuild` showed that replicas with a replaced key confirm nothing. It then gave the new key to those same processes, so old and new
replicas never ran together, and neither can they in the simulator, which has one host for each name.

The scenario now runs a second set of three processes. They serve the zone, are cut off, and return while new replicas serve the load. They have the
same certificates as the new ones. That is harder than the runbook, whose `replace` revokes them, and it is what a restored machine image or a late
revocation file gives.

## What it found

Safety held in every run: the old replicas answered none of about 1,000 reads and second spends. Availability did not.

| Run, on 4 cores of a shared machine | Result |
| --- | --- |
| The two leaders have different names; 20 and 300 payments a second | Passed, with p99 of 179 and 141 ms against 67 and 75 before the return |
| The scenario forces elections until they have the same name | No payment from zone 0 to zone 1 became final in 120 s |

A node took the newest inbound connection as the way to a name. The other zone therefore sent its segments and heartbeats to the old leader, and the
new one took the link to be down. Nothing ended that: the ledger's answers went to the new process, so the old one never learned of the rebuild.

| Option | Verdict |
| --- | --- |
| Rely on revocation | It is a file that must reach every host, and it cannot separate two copies of one certificate |
| Put the key generation into link messages | The replies would still go to the wrong process |
| Prefer the newer certificate | It cannot separate two copies either |
| Each process greets with a random id. On a conflict, accept the newcomer, dial the node's address, and drop the process that is not there | The outage was gone, but the old leader had the traffic during the dial: p99 rose from 61 to 387 ms, above the scenario's 300 |
| **The same, but keep the working connection during the dial** | Chosen. At 260,000 channels, p99 rose from 128 to 240 ms and from 86 to 219 ms, with no miss. The old processes and their clients share the 4 cores, and the cause of that rise was not isolated |

A restart on a running host closes the old sockets, so it meets no conflict. After a host's power loss, the new process's first connection may be refused
while the peer dials it. If that dial fails, the newcomer is accepted after 2 s, or as soon as the old connection is unresponsive.

A refused replica keeps running as a leader that can release nothing. Its operator still has to stop it and destroy its key.
