# `restart --allow-expired` left the network down beside a stopped watchtower

Found by a model-run tester of the operator's tools, on real processes.

**Symptom.** The certificates expire, and a watchtower that is restarted afterwards refuses to start. After `init renew`, the command restarted the other processes and timed out, since their watchtowers wait for the third.
Each repeat was refused, because "a zone needs" the processes, including the stopped one.

**Cause.** A stopped process shows no certificate, so `RollingRestart` left it for after the recovery of the expired ones.

**Fix.** With `--allow-expired`, a process whose nodes all refuse connections restarts with the expired ones, before any wait. A process that times out is still checked, since it may be cut off from the operator alone.

**Tests.** `ExpiredCertificatesTest.startsAStoppedProcessBeforeItAwaitsTheExpiredOnes` and `finishesARunThatWasInterruptedBeforeTheStoppedProcess`.

**Cost.** With that option, a firewall that rejects the operator's connections makes a running process look stopped, and it restarts unchecked.
The refusal is recognised by the system's English message, since Java has one exception type for refusals and timeouts. With a translated message, the stopped process needs a manual start as before.
