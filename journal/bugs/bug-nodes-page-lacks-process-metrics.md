# The Nodes page lacked the metrics of a server's later groups

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** Uptime, heap and disk were "–" for the replicas of each second group.

**Cause.** Only the first group's port serves them.

**Fix.** The replicas of one server share them.

**Test.** `zone-servers.test.ts`, the first test.

**Cost.** None.
