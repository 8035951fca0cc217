# Nodes with ZGC ignored the class archive

**Found by** a model's profile of a gateway's restart.

**Symptom.** Gateways, zone servers and watchtowers started without the class archive, and logged no warning.

**Cause.** The archive was written with compressed references, which ZGC lacks. A JVM ignores such an archive, and the launcher turns that log off. The launcher's test for ZGC
did not read the node's `jvm.options`. The only test of the archive ran a command, which has another collector.

**Fix.** The launcher writes a second archive without compressed references, and a node gets the one that matches its `jvm.options`. That adds 8 s to the first command after a build.
One archive for all was rejected, since the ledger's and the commands' heaps would have grown.

Two gateways started together on one core, three times. Until it listened, the one without the archive took 5.18, 4.50 and 4.10 CPU-s, and the other 3.39, 3.00 and 2.66.

**Test.** `ReleaseArchiveIT` checks that every node of a deployment, and a replica of `dev`, maps an archive.
