# A key has a home zone

**Problem.** With 48 zones, a new wallet's first payment made 103 requests and a deposit 112, and any zone that was lost with its watchtowers
[stopped every new wallet](bugs/bug-new-key-waits-for-every-zone.md). A key could pay from any zone, so a store had to ask all of them whether a copy had.
Each earlier attempt to skip a zone [paid a reference twice](bugs/bug-old-store-pays-again.md), since no mark exists that every copy leaves.

**Choice.** Put the mark in the key. The secret is a hash of a seed and a zone, so a copy that does not know the home zone has another key.

## Safety argument

The invariant is that at most one open channel of a key has signed a transfer, and that it signs a reference only after it has read the whole chain of each closed one that paid.

1. Every holder of the key knows its home: the secret is never stored or returned, and earlier releases refuse key file version 2 and 25 words. Removing the zone or the word gives another key, or a checksum error.
2. A wallet in another zone starts with the home channel as a known channel that has its first-payment flag. No search adds or removes it, since a search ignores an unfunded channel, which could be funded and pay a moment later.
   By the existing rules, that wallet signs nothing until the home chain has ended, and has then read it to the end.
3. So whenever the home zone can still sign a transfer of the channel, no other channel has paid. The home wallet needs no search to sign, even if it has not heard of its exit: the zone refuses that transfer.
4. "Not paid" needs a view of the home channel that began after the call. If that view shows no exit, nothing was paid elsewhere by then. If it shows one, or the zone is sealed, the wallet searches as before.
5. Two channels outside the home zone exclude each other by their flags, as before.
6. A deposit at an open home looks up one order. One elsewhere needs the home's exit or seal on the ledger, and looks up every zone's. If the two race, the ledger admits only one.

The stores did not change.

## Options

| Option | Result |
| --- | --- |
| Grind a key until its hash names the zone | No format change, but an existing key cannot be told from a new one, and earlier releases would ignore the rule |
| A home zone beside an unchanged seed | An earlier release, or an export of the seed, gives the same key without the rule |
| A wallet key type beside `SigningKey` | Any caller that passed the inner key to a wallet would drop the rule. Five call sites pass a key on |
| **`SigningKey` carries its derivation** | Chosen. TypeScript's `exportSeed` throws for such a key, since a program that stored only that would lose it |
| A flag at home that says that the key has moved | Not built. An exited wallet would need no search, but a moved key could not start to pay while its old zone is down, which is worse |

## Requests

Through a gateway, with a ledger block of 2 s. The counts are equal with 2 and 256 zones.

| Call | Java before, 48 zones | Java | TypeScript |
| --- | --- | --- | --- |
| First payment | 103 | 4 | 4 |
| Deposit, just after a block | 112 | 11 | 12 |
| Restore | Not counted | 4 | 5 |

The home zone alone did not bring a deposit under 15. Java also read the ledger's head three times, and made two requests every 200 ms. It now reads one head, and makes one request six times in a block.

**One request after a restart.** A new process used to read the zone's time first. The wall clock alone cannot date a transfer: one that has jumped an hour ahead gives a transfer that the zone can neither sign nor refuse
for that hour, and no cancellation reaches so far. So the store keeps one report of the zone's time with the monotonic clock's reading, which on Linux outlasts the process. The wallet signs without a read only if that projection and the wall clock
agree within 2 s, and uses the earlier one. A reboot or a suspension only lowers the projection. An expiry is too late only if both clocks are 10 s ahead, which a common drift of 100 ppm reaches after 28 hours, so a report lasts 24.
TypeScript also needed its references: it stores 4 bytes of a hash for each of the first 2,048 states, and searches on a match. A browser has no clock that outlasts the page, and still reads.

The first version always skipped the read. On a key that four devices used in turn, a cold start then took 8 round trips instead of 5, since the reads after the conflict opened connections of their own. A store now skips the read only
if the last two states were its own. The first conflict after that still costs those 8.

The other cost is that a wallet whose zone is down behind a live gateway now sends its transfer, and reports `unknown` where the read gave `not_sent`. A running Java wallet already did so for a minute after each read.

**An exited home channel still searches every zone once** before it reports `abandoned`, since the key may have moved and paid. If a zone is silent, the call ends with that search (10 s in Java, about 6 s in TypeScript),
as `not_sent` with the reason `channel_exiting`: this channel has not paid the reference and never will, and another one may have. `HealedPhase` takes that as a verdict, checks it against the channel's chain, and gives a new key no longer deadline.
A shorter limit on the whole search was rejected: on a slow link with many zones, it would replace the exact answer on a healthy network. A lookup beside a silent zone is still `unknown`.
An immediate `abandoned` needs a record of the move that the exited wallet can read without the new zone:

| Record | Why not |
| --- | --- |
| None: report `abandoned` without the search | A wrong answer if the moved copy has paid the reference |
| A flag at home | It stops real payments while the old zone is down, [which was a bug](bugs/bug-exited-zone-outage-stops-moved-key.md) |
| An order on the ledger that names the new zone | Sound, and not built. It needs a new claim and its table, and a move would wait for a ledger block |

**Launch day.** The question was whether 2,000 first payments a second, and a float that sends 5,000, raise anyone's p99. That needs more generators than one machine has. One run of 40 s had 16 zones on 3 servers, 3 watchtowers and 5 gateway
machines of 4 cores, and 2,500 usual visits a second. All 380,259 payments became final, and every balance was exact. The p50 and p99 were 43 and 90 ms for the usual payments, 47 and 94 for the first ones, and 43 and 73 for the top-ups.
No run at that rate without the launch was made, and none at full size. A new wallet reads its view and its evidence at once, and so opens two connections.

**Tests.** `HomeZoneTest`, `RequestCountTest`, `home-zone.test.ts`, and `test-vectors/keys.json`, which a script made with OpenSSL and neither SDK. `RandomFaultTest.paysEachReferenceOnceAcrossZones` runs copies in three zones and an exit under
faults: 100 seeds pass. Its first version also passed without rule 2, since the home channel nearly always paid first; the other copies now start earlier, and 1 of its 8 default seeds fails without that rule. Every other honest wallet of the simulation has a home zone, and `HealedPhase` excuses no wait of it.

**Cost.** A key cannot start in another zone without an exit, so an unfunded one is replaced rather than moved. A restore cannot tell a phrase of another network from that of an unused wallet.

## A model-run review of paying without a read

It found no double payment and no wrong answer. `ReturningWalletTest` now also returns two copies and a device to old stores at random, and lets another copy spend the rest, exit, or move and pay. The TypeScript SDK was only read.

**A browser** can skip the read if its page has a second clock: the time at which its server sent the page, plus `performance.now()`. The wall clock alone stays unsafe for the reason above.

**Under the first release's rules,** a key without a home zone cannot make its first payment, because its flag is a revocation and those rules log none. The call is `not_sent` and names the rules' version, and it succeeds once the zone's replicas are upgraded (`HomeZoneTest`).
