# Procedures that check first, and measured health

## The problem

- `rotate-key` with one replica down retired a working key. A new generation needs all three replicas, so the zone stopped, and one exit sealed it.
- With the watchtowers restored from backups, a rebuild retired the key and then had its cut rejected, because the cut was below the ledger's books.
- A rotation that was interrupted after the registration, and repeated, retired the new key and registered one that no replica held.
- `nereid status` asked only whether nodes answered, so it called all of these, and a hung sync, healthy.

## Resuming

The ledger cannot tell a repeated rotation from a second one: after the registration both see a healthy zone. The options were:

| Option | Result |
| --- | --- |
| Resume only while the new generation has no leader | Misses the reported case, in which the zone had already resumed. Not built |
| A required `--generation` argument | Exact, but breaks every documented command. Not built |
| A record of the intent in the operator's directory | Chosen. The same record serves top-ups and rolling restarts |

A forgotten record would make a later change of a stolen key do nothing, so it counts for one challenge window only, and the command says that it retired no key.
Without the record, as on another machine, the repeat is still safe: the replicas do not hold the next key, so it is refused.

A stolen key must be retired whatever the replicas do, so `rebuild --no-wait` skips their checks. It still checks the watchtowers.

## Health

Adding a status field for each fault would have put every threshold in three places: the CLI, the console and the alerts. Instead a component registers a
named check with its metrics, and readiness, `status` and one alert read all of them. Only comparisons between nodes are left in `HealthRules`.

- Lag is measured in ledger blocks, because a zone makes a block for each even when idle. That needs no clock on the operator's machine.
- A healthy third watchtower is often behind, by a block count that depends on the load. So there is no threshold: it gets 5 s to reach a height that was released before the probe.
- A hung sync is detected by timing the real operations. A probe file would miss a hang of one file, and timing the blocking pool would flag long merges.

## The released data

The fixtures were written on a clock set back by 450 days, so the test meets expired certificates now and not in a year. Two first attempts failed.
Python's `time.sleep` fails under `faketime`, so only the launcher runs under it. Killing the recipient's zone before starting the payment gave `link_down`
instead of a pending transfer, so the script kills it once the wallet has stored the signed transfer.
