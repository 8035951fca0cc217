# Payment states in the Java wallet

## Problem

Trials as a phone wallet found four faults with one cause: the wallet treated "stored" as "must be sent", and "my call timed out" as "not paid".

- A payment that failed on a full disk, or was given up offline, went out with the next one.
- The only way to learn an outcome was to call `pay` again, which signed if nothing had been signed.
- A restored backup said "Nothing was paid" about a final payment while its zone was down.
- A restored wallet read its whole history before it signed, and never finished on a slow link.

## A transfer whose call has ended

| Option | Result |
| --- | --- |
| Store a "sent" flag before the first request | A second sync for each payment, and a transfer that was sent but lost still goes out later. Rejected on paper |
| Resubmit only after the expiry, as a pure query | The next payment waits up to 20 s. Rejected on paper |
| Keep it as an orphan, and let the next transfer compete for its sequence | Chosen. The chain admits one of the two, so no flag or wait is needed |

The first version never sent an orphan again, even for a repeat of the same payment, because one path was simpler. The whole-system simulation
then failed P4's 30 s on 6 of its seeds. A repeat that is refused cannot be called abandoned while its orphan may still be signed, and that lasts
30 s. With a repeat resending the orphan when it extends the head, so that the zone decides it at once, all of them passed.

One cost remains. After a timeout the wallet reads before it signs again, and a read waits up to 1 s for a pending debit's recipient zone. A test that
paid with a 200 ms timeout during a partition showed it.

`not_sent` is a status of its own. `abandoned` would be wrong when another device has paid, and `unknown` would keep a shopper from paying cash.
It needs proof that no byte left, so the HTTP client reports a request that never got a connection, and a request whose callers have all gone is cancelled.

## A store with a gap

The wallet now builds on the latest state, and records the range that it lacks. A payment searches that range at the zone, in parallel with the first
read. With 300 earlier payments, `ColdStartTest` bounds the responses of a first payment, refund or repeated deposit at 15 KB.

A first payment from the key alone, through a gateway with TLS and a delaying proxy, in a JVM that had already loaded its classes. These are single
runs on a busy shared 32-core machine; bytes count both directions, with TLS but without TCP headers.

| Link | 5 earlier payments | 100,000 earlier payments |
| --- | --- | --- |
| 150 ms, 1.6 Mbit/s | 730 ms, 19.3 KB | 719 ms, 19.4 KB |
| 700 ms, 128 kbit/s | 3.9 s, 25.8 KB | 3.9 s, 26.0 KB |

That is four round trips, on three parallel connections. The slow link opens a fourth, to ask the ledger about a seal after 2 s.

This trusts the zone not to omit a match, which the full index did not. Indexing in the background would end that, but costs a phone its whole history
in traffic. Only `synchronize`, and so `payouts`, indexes everything.

The first run on data of the released version found no old deposit, because old watchtower indexes lacked the new keys. The same miss on a reference
would have paid twice. Watchtowers now rebuild such an index before they answer.

## Near-duplicates

Folding `000451` and `451` into one payment would silently skip a real one, and doing nothing pays twice, so a payout stops and names both. Single
payments are exempt: programs choose their references, and no spreadsheet rewrites them. Two dates in one notation, such as 1/2/2027 and 2/1/2027,
count as different, or a monthly payroll would stop in February.

`ADDR,20,451,rent` under four headings may be 20 with reference 451, or 20,451 with a missing last cell. Refusing it would refuse most files with
numeric references. It is refused only if the file's rows differ in length, the row has a surplus cell, or the next cell looks like `234.50`.

## Outputs

A list of protected file names would miss backups and other wallets. An output instead replaces only a file that starts like its own kind.

## A model-labelled review

The old reproductions were run again, this time through a gateway, and the test table was read against the documents.

| Fault | How it showed | Fix |
| --- | --- | --- |
| LibreOffice 7.4 changed 62 sample references in 56 ways, across four import settings. The wallet missed 35 | A real round trip. The earlier list of rewrites was written from memory | `SpreadsheetValues` lists every number, date and time that a cell may be. Arithmetic and error values are rejected. A boolean in any of its locales counts as 1 or 0. Month names are known in seven languages |
| A moved key paid an invoice again from a new store | Only a deposit or a restore searched the other zones | Each store searches once, before its first payment. It costs 2.5 KB for one other zone in TypeScript |
| A Java till never reported a lost zone, and an exit filed no proofs | A gateway serves pages and evidence from the watchtowers. Every test of an outage had run without one | Only the view, which needs the leader, counts as the zone's answer |
| Java showed a paid exit as balance | The scenario table, on a loaded machine: the zone learns of a payout later than the ledger | It asks the ledger, as TypeScript did |
| A clock that was 3 minutes off misdated invoices | Only a rejected token corrected the clock, and tokens allow 5 minutes | An invoice reads `/v1/time`, at most once a minute |

For rewrites, a rule without any knowledge of formats was considered: stop at any reference of digits in a new notation, with an amount that the recipient
was already paid. It misses nothing, but blocks a payroll that changes its notation, and cannot name the original row.

`till-outage.test.ts` had failed once because a replica's process was gone. Fourteen runs at load averages of 100 to 200 logged no warning, so the
cause is unknown. A stopped process cannot exit by itself: the replica ended before the pause, or something killed it. The error now includes its log.

The test sent the signal inside `fetch`, whose errors the SDK retries. It now awaits the signal, which distinguishes those two cases. `nereid dev` now also prints a node's exit code, which tells a signal from a halt.
Forty more pauses of a zone under payments ended no process.

The test had a race too: the transfer had to reach zone 0 within 2.5 s of zone 1's pause, or it was refused with `link_down`. An injected delay of 8 s reproduced that.
Now the watchtowers are paused first, and zone 1 only once zone 0 has committed the transfer. That alone still hung under the same delay: at 500 ms ledger blocks, zone 0
reaches its 16 unreleased blocks in 8 s. With 2 s blocks it passes.
