# Unexplained stalls and one unexplained exit

**Found by** earlier test runs, and collected by a model-run review. The last three remain unexplained, and were each seen once.

| Seen | State |
| --- | --- |
| An election when a flood of connections closed | [Reproduced and fixed](bug-closed-connections-stall-leader.md) |
| Transfers stayed undecided beyond P4's 30 s in `lost-group`, `archive-outage` and a restart of all nodes | Those clusters [lacked CPU time](bug-starved-test-clusters.md). On 7 cores of their own, with timing checks, `lost-group`, `archive-outage` and `kill-all` each passed their one run. CI checks P4 in the first two |
| A payee saw no credit for 4.3 s in `lost-credits` | Not reproduced. The scenario had retried in silence, and now fails a timing check instead. Its one run since passed at the first attempt |
| One zone gave no outcome for 5.1 s in an overloaded run of 48 zones | Not reproduced, and without a test. Keep the collector's logs, and dump the threads after 1 s without progress |
| A replica exited without a message in `till-outage.test.ts` | Not reproduced in [54 tries](../payment-states.md), and without a test of its own. That test now reports the exit code and the log |

**Wrong guess.** That the payer's zone in `lost-credits` had closed its silent connection before it signed: such a connection stays in use until another replaces it.
