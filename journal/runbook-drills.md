# Runbook drills

## Problem

The alert rules had been tested only on synthetic series, which their author chose, and most runbooks had never been followed.

## Method

Networks from `nereid init` ran on loopback addresses with TLS, 2 s blocks, and Prometheus with the shipped rules, thresholds and durations. A restart loop stood in for
systemd. Two networks had a challenge window of 40 blocks. Each of the 25 alerts was caused and seen to fire, and its runbook was followed.

| Cause | Alerts that fired | Cleared by |
| --- | --- | --- |
| One replica killed, another restarted, one exit | `NodeDown`, `ZoneWithoutLeader`, `LinksDown`, `SealCountdown`, `BooksOverdue`, `NodeRecovering` | Replacing the replica with `--force` |
| The ledger killed, a payment of 85% of the bond, a withdrawal | `LedgerStalled`, `ClaimsUnconfirmed`, `DebitCapNearlyReached` | Starting the ledger |
| A zone's three watchtowers killed, of six | `WatchtowerQuorumLost`, `AuditStale` | Starting them |
| A zone and all watchtowers killed, two stale exits | `PayoutsWaiting`, `BondInUse` | Starting the watchtowers; a top-up |
| The same | `ZoneSealed`, `AuditFailed` | Nothing: both are permanent |
| Two watchtowers paused 85% of the time, 1,500 payments a second | `PaymentsSlow`, `ZoneOverloaded` | Resuming them; `release` was the slow stage |
| `rotate-key` killed after the retirement | `ZoneKeyRetired` | Repeating it |
| A rotation while the replicas could not reach the ledger | `BlocksRejected` | Restoring the route |
| 1,005 new channels under a limit of 1,200, which all exit | `ChannelLimitNearlyReached`, `ManyExits` | Raising the limit; the payouts |
| A small volume, filled | `DiskFilling`, `NodeRestarting` | Growing the volume. `NodeRestarting` was seen to clear in another drill, after three kills |
| A 12 MB heap; a 10-day certificate | `HeapNearlyFull`, `CertificateExpiring` | Raising `-Xmx`; renewing |

The runbooks for a lost replica, a lost watchtower (without a backup), a lost zone (two disks, then three) and a stolen zone key were followed too.

## What was wrong

| Finding | Fix |
| --- | --- |
| **An overpaid exit did not fail the audit** if the dead zone's titles were negative after it. Watchtowers took the deficit for a lagging zone, and served the last good cut: `nereid audit` succeeded with a pool of 170.00 while the ledger held 90.00. The existing test had kept the money in the zone | A deficit with an overpayment that two watchtowers attest is a complete, failing cut |
| `DebitCapNearlyReached` could not fire with the ledger down, since the bond is the ledger's metric | The rule uses the last bond |
| After a seal, `nereid status` never succeeded again, and every rolling restart waits for it | It ignores a sealed zone's replicas |
| The `BlocksRejected` runbook names a log line that three of five rejections did not write | All write it |
| A wallet with an old `client.json` could not pay while a renamed replica led, and said only that the zone did not answer | The error names the leader and the file. The runbook advises keeping the DNS name |
| `operator replace` advised a rebuild where the runbook needs only `--force` | The message covers both |
| `audit --fresh` reported the last unreachable watchtower, not the reason that the others gave | A timeout keeps the last server's error |
| `AuditFailed` and `BondInUse` blamed a stolen key for an unchallenged exit | The runbooks name both causes |
| A node that halts at every start is seldom scraped, so `NodeRestarting` fired only after the repair | The `NodeDown` runbook says so |
