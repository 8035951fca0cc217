# Bugs found by simulation

Each module had its own fault tests before the whole system ran under [simulation](../docs/simulation.md). All the bugs below lie between two
modules. The seeds reproduce them only on the commit before the fix, so each also has a directed test.

## 1. A sealed zone that keeps running withheld its last transfers

Seeds 415, 542, 1159, 1339, 1367 and 1466: 6 of the first 1,700, by `Settlement`, `Conservation` and `Progress`.

A zone and its watchtowers lost the ledger. The watchtowers synced a block, but the leader never got a quorum of acknowledgements, because the lease
ran out and the seal followed. At the seal the watchtowers act on all that they hold, so the block's books moved the money to the recipient's slice. The
recipient's zone never credited it: a link pulled from the peer's watchtowers only on a gap or on silence, and the sealed leader went on sending
heartbeats with its old counts. The sender's exit was debited, and the payee got nothing for as long as the sealed zone ran. Countersignatures were
withheld in the same way, which left a payment pending.

Fix: a link also polls the watchtowers of a sealed peer (`Link.tick`). Test: `SealedZoneTest`.

## 2. 43 ms of a wrong clock blocked a channel for 52 minutes

Seed 841, by `Progress`: 1 of 2,000.

A leader's clock was 52 minutes ahead for 43 ms. It answered one read, and no block recorded that time. The wallet dated its transfer by the view's
`zone_time`. From then on the zone answered `expiry_too_far`, which is no verdict, so the wallet could neither complete nor abandon the transfer.

| Option | Verdict |
| --- | --- |
| The zone refuses such a transfer in a block | It must remember a refusal until `expires_at`, so anyone could fill that table for years |
| The wallet signs again at the same sequence | If the second transfer is refused, the first can still be signed later, after "abandoned" |
| Commit the time of every read | The time of an empty batch is in no block, so a rebuild loses it |
| A view reports at most the last block's time plus 10 s | Chosen. Every later leader and generation is bound by that block |

The cost: in a zone without a block for 30 s, which needs a ledger outage, a first transfer is refused as expired and the wallet signs again. Reading this
code showed a related fault: after a leader whose clock was ahead, zone time runs at 7/8 speed, so a wallet's 10-minute-old sample could be 75 s
ahead. The wallet now samples every minute. Test: `ClockSkewTest`.

## 3. The SDK called valid evidence forged

Seed 7583, by `ValidEvidence`: 1 of 6,000.

A stream delivered the first credit of a rebuilt zone just before the poll's timeout. The verifier began to read the new key, the timeout elapsed, and it
threw its first `VerificationException`. A merchant would have taken a real payment for a forgery. It now reports `unavailable` unless the keys were read.
Test: `RefreshingVerifierTest`.

## 4. A seal turned a block with one copy into receipts

Seeds 1034581, 1037748 and 1050031, by `StoreThenRelease`: 3 of 100,000. Seeds 30667, 30963 and 31813 failed the same check on a later commit.

A running zone was sealed while its last blocks were on one watchtower. The rule was that a watchtower acts on all that it holds at the seal, because the
other holder of a released block may be lost. It also served those blocks to zones, which issued receipts from them before a peer had copied them.
The loss of that one disk, which the fault model allows, would have left a final receipt for a credit that no watchtower holds, and the ledger would
have reclaimed it. In these seeds the check caught the cause before any disk was lost. Seed 1015610 shows an effect: the ledger had the books of a
sealed zone's block 45, a watchtower came back with an old disk, and no audit completed again, since the watchtowers ended at block 44.

| Option | Verdict |
| --- | --- |
| Exempt sealed zones from the check | The receipt would still depend on one disk |
| Always wait for a second copy | A watchtower that is cut off from its surviving peer would miss the deadlines of challenges and books |
| Wait for a second copy for `W/4` blocks, then act alone | Chosen for the ledger. With one contact in every half window, a quarter of the window remains |
| Answer a zone's query only if two watchtowers have synced the history | Chosen too. Delivery has no deadline, so this rule needs no timeout |

Both chosen rules left holes, and were [replaced](last-blocks.md): the ledger's disk is now the second copy.

## 5. A key was registered at a block with one copy

Seed 1087976, by `Progress`: 1 of 100,000.

The operator's command took the highest head as the cut. That was block 4, which was unreleased and on one watchtower. 0.1 s after the registration
that watchtower was lost, as the fault model allows. The new generation fetched blocks 1 to 3 and then asked for block 4 forever. No final payment was
lost, but the ledger never lowers a cut, so the zone could not have served again.

| Option | Verdict |
| --- | --- |
| Cut at the second highest head | With one watchtower named as lost, a released block may be on only one of the other two |
| Let the ledger lower a cut | It cannot know that the new generation has released nothing |
| Wait until two watchtowers have synced the highest head | Chosen. They already copy unreleased blocks from each other while the key is retired |

The cost: if the holder of that head cannot reach a peer, the command waits or times out while the seal countdown runs. It selects the head again at each
poll, so a repeated command recovers if the holder is lost meanwhile; the seed now registers after block 3. Test:
`ZoneOperatorTest.cutSurvivesTheLossOfTheWatchtowerWithTheHighestHead`.

## 6. A rebuild and a restarted watchtower waited for each other

Seed 2058357, by `Progress`. The run was inside the fault model: one watchtower was lost, and another lost power for 4 ms.

A key was registered after block 34, which both remaining watchtowers had synced but not released, since neither counts while the key is retired.
One of them restarted 0.3 s later. With a peer lost, it could finish its recovery only with a recovery point from the new leader. That leader could not
start without the blocks up to the cut, watchtowers serve only released blocks, and a release needed two watchtowers that had recovered. The deadlock
lasted until the ledger sealed the zone, 16 s after the heal. The reported symptom, a wallet of the other zone that could not pay, came only after that seal.

| Option | Verdict |
| --- | --- |
| Leave it to the operator, who replaces the lost watchtower | The command has already reported success, and the seal is permanent |
| Release up to the cut as soon as the ledger has it | The ledger does not check that a cut has two copies |
| Release up to the cut once a peer reports it as synced, whatever the standing of either | Chosen. The ledger never lowers a cut, so no later key can void these blocks |

Blocks above the cut still need two watchtowers that count. With the fix, seeds 2058000 to 2059499 pass. Test:
`ZoneOperatorTest.rebuildsFromAnUnreleasedCutWithOneWatchtowerLostAndOneRestarted`.

## 7. The audit reported an overpayment that had not happened

Seed 2095882, by `ValidEvidence`: "exits of zone 1 were overpaid by 9736". The run was inside the fault model, and no money was wrong. The ledger paid an exit
244,441, exactly the channel's title at block 149, which has a credit of 9,736.

Watchtowers 1 and 2 had synced that block. A fault hit watchtower 1 before it learned of the release, and watchtower 2 lost its disk after the payout.
Watchtower 0 was at block 139. Both 0 and 1 read the payout from the ledger before they had caught up, and attested overpayments of 17,638 and 9,736. The audit
believes two watchtowers, because one of any two has synced each released block. But the comparison reads only the blocks that the watchtower knows to be released,
and for those the argument does not hold. Both corrected their attestations one ledger block later; by then a proof that fails verification had been served.

| Option | Verdict |
| --- | --- |
| Require all three watchtowers | One lost watchtower would keep a real overpayment from being reported |
| Compare with unreleased blocks too | A cut can void them, and a void credit would hide a real overpayment |
| Withhold an overpayment until the blocks that were synced at the comparison are released or cut | Chosen. The height is fixed, so a busy zone cannot postpone the report |

Reading this code showed a second cause of the same report: a payout that arrived during a read was compared with that read's older title. A batch now keeps the ledger's
totals from its start. The cost: while a watchtower holds a block that is neither released nor cut, a real overpayment needs the other two, or else shows as an audit
that does not complete. A credit that one watchtower of a sealed zone files alone is [covered separately](last-blocks.md). Test: `PayoutComparisonTest`.

## 8. A key rotation sealed a healthy zone

Seed 3000401, by the new check `NoAvoidableSeal`. Every other check accepts a sealed zone whose owners exit, which is why bug 6 showed only as a
side effect.

One watchtower had lost the ledger 2 s before the operator's command. It answered the command's first check, so the key was retired. It never saw the
retirement, the cut needs its head, and the countdown ran out. Seed 3000439 had the same missing watchtower. The first check now also requires each
watchtower to have seen the ledger's newest block. Test: `ZoneOperatorTest.retiresNoKeyWhileAWatchtowerHasLostTheLedger`.

A watchtower that loses the ledger just after that check still blocks the cut, which the fault model excludes for more than `W/2` blocks. These two seeds
and 3000611 were the check's only failures in its first 1,000 seeds. In each, another zone's `ledger_cutoff` had taken the ledger from this zone's
watchtowers for longer than `W`, and the check had counted that time as free of faults. It no longer does.

## 9. A new leader's first books delayed its answer to the ledger

Seeds 3048997, 3058488 and 3058769, by `NoAvoidableSeal`. In the last one, a rebuilt zone released blocks for 2 s and was sealed anyway.

A new leader submits the books of its first released block, which can predate its catch-up with the ledger and then acknowledges nothing. That claim
reset the age of the zone's books, so the next one waited for its period of five ledger blocks. Now, once a countdown is more than five blocks old, the first
released block that acknowledges it is submitted at once, even as the second claim in one ledger block. A healthy zone answers within that time, so it sends no
more claims than before. Test: `SealCountdownTest`, where three of the period's five phases failed.

## 10. A rebuild kept asking a lost watchtower

Seed 3063919. One watchtower was lost, and a partition of 2.9 s hit the rebuilding leader. It got its 15 blocks 5.9 s after the heal.

Three delays added up. The search for a snapshot waited 1.2 s for the lost watchtower. Each attempt of a download waited 1.5 s. And once the partition had made
all three watchtowers suspected, each round began with the same one, so the lost one got three attempts in a row. Now the search waits 300 ms for the third
answer, a download moves on after 600 ms, and suspected watchtowers are tried in the order of their last timeouts. A late answer still completes a query, so the cost
is a duplicate response when one takes over 600 ms. That cost was not measured. Tests: `HistoryTest.lostWatchtowerDoesNotHoldASnapshotDownloadUntilItsTimeout`
and `blockDownloadResumesAfterAPartitionDespiteALostWatchtower`.

## Faults of the simulation itself

- **Faults that `NoAvoidableSeal` did not count.** Thirteen more seeds failed it. With the two corrections below and the servers' behavior unchanged, these pass, and the four
  seeds of bugs 9 and 10 still fail.
  - The operator's command waited for a lost watchtower, which the simulated operator replaces only after that command's timeout. In 3031339, 3039547, 3046859, 3048664,
    3055457, 3059038 and 3065234, a restarted peer could not recover without it; the command's error now says to replace it. In 3041252, 3043199 and 3050218, it was lost after the
    command began. Only those two states count as a fault, and only while the zone needs the command. A first version counted any lost watchtower during a rebuild,
    which would have hidden a stall with two healthy ones, and it missed the key rotations.
  - In 3034550, 3053694 and 3054863, the operator rotated the key again within a second of the new leader's first block, before its books reached the ledger. The start of
    a rotation was first counted as a fault of 50 ms, which excused a real bug. That exemption is gone: `rotate-key` now retires no key while a countdown is
    more than `W/4` blocks old. `rebuild` still does, since its zone cannot answer. Test: `ZoneOperatorTest.rotationLateInASealCountdownWaitsForTheZonesAnswer`.
- **A stale read in a check.** Seed 1070054 failed `WalletVerdicts` for eight final payments. The check read each chain from any one watchtower, 1.3 s after
  the heal. For the first wallet that one had 34 states and the other two had all 38, which is what a release requires. The check now reads from the zone, whose reads
  are linearizable, and from watchtowers only after a seal. That is stricter too: a stale read could hide a payment that was made twice or reported as abandoned.
- **A wrong bound.** Seed 5831 failed the 30 s bound with a payment to a destroyed zone. The ledger allows a reclaim only two challenge windows after the first exit,
  25.6 s in that run, and the exit took 3 s to file. A lost zone is not a healed partition. A pending payment to such a zone now has until 8 s after the
  block that allows its reclaim, if that is later. A first version also exempted unsigned payments, and a model-labelled review found that too loose.
- **Outside the fault model.** Seed 22630 overpaid a stale exit by 762, which the audit reported. All three watchtowers of that zone had been cut off from the ledger for longer
  than a challenge window. The model requires them to reach it in every half window, and the operator's bond covers the rest. One of each zone now keeps the ledger.
  Seed 1071224 ran before that change and overpaid 112 in the same way: three zones shared the three watchtowers, which lost the ledger for 14.0 s with a
  window of 10.6 s. The overpaid zone itself still reached the ledger, but only watchtowers file challenges.
- **Nobody left to exit.** In seed 22767 every owner had exited before the zone was destroyed, so nothing sealed it, and the run waited for a seal. Six
  of the first 100,000 seeds failed in this way, and seed 1067203 like 22630. The first remedy kept one owner in each zone. A model-labelled review found that this
  removed the case instead of checking it, and with it every voluntary exit in a zone with one honest wallet. The case is back. Such a zone must now
  reach a slice of zero without a seal, and only then does the operator retire its key. 21 of 500 selected seeds reach that step, and all pass, so no
  fault was hidden. `EmptyZoneTest` adds a deposit and a payment that arrive later.
- **Too gentle at first.** After bug 1, 4,000 seeds passed, yet the coverage had no close request, and faults ended before most challenge windows. Slow owners,
  more rounds, slower links and disks, lost topics and lost watchtowers were added. Bugs 2 and 3 came after that.
- **Symptoms are rare, causes are not.** Signing before the commit showed as an equivocation in 21 of 80 seeds. Searching the replicas' synced writes for each
  signed transfer caught it in 78.

Seed 91037366 destroyed a zone after its owners had exited, so nothing sealed it, and a wallet with a new store waited for it without end.
The simulated operator now retires the key of such a zone if it is paid out and has no seal countdown 10 s after the heal.

## Cost

A profile of 1,000 seeds put 31% of the process's CPU time in signature verification, nearly half of it for ledger heads, and 22% in the JIT compiler. A cache of
verified signatures would have needed reflection into the `crypto` module. The command starts the servers' vector verifier instead, which also puts it
under test. The first scenarios cost 0.41 CPU-s a seed over 1,000 seeds before that change and 0.19 over 4,000 after it. The machine was shared, and the
longer run also spreads the compiler's time, so this overstates the change's own gain.

## A watchtower served a sealed zone's history without its last blocks

Seeds 3043743 and 3055300, by `WalletVerdicts`. A watchtower had missed final blocks, and its requests for them had backed off to 8 s during a
partition. After the heal its peers reported the higher released height, but it answered reads from its own shorter chain until the next request. No
payout was wrong. A watchtower may lag behind a live zone, but a sealed zone has no other source. It now answers 503 while a peer that is in contact
has released more, and the client asks the next one. Test: `LastBlocksTest.watchtowerThatLacksASealedZonesBlocksDefersToItsPeers`.

## Restored watchtowers served old history as current

Three watchtowers from backups agree with each other, so each confirmed the others' reads. The simulation hid this by cutting clients off from them,
as the restore procedure then asked. Now a watchtower confirms a peer's read only after a leader has confirmed its own chain, or once the zone is sealed, and
that partition is gone. The cost: watchtowers that restart while their zone is down serve only `consistency=stale` until it returns or is sealed.
Test: `RestoredWatchtowersTest.serveNoCurrentReadUntilALeaderConfirmsTheirChains`.

## Restored watchtowers and a new leader waited for each other

Seeds 8001145, 8031077 and 8032111. The ledger's books covered a block that the old leader's journal had not synced. The watchtowers could not recover
without it, and the new leader, which held it unsigned, could not sign before they had recovered. One fix let a watchtower answer a replica whose chain reaches the books'
height. It passed a directed test, but makes an unrecovered watchtower a witness, so it was dropped. The leader now resends those blocks if their hash equals that of the books.

## A lost watchtower and a restarted one stop a zone without a leader

Seed 5000211, by `NoAvoidableSeal`. The servers are unchanged: a restarted watchtower cannot tell its disk from an old one, and counting it would let a zone
whose disks were rolled back sign twice. The first release went on here, at that risk. The operator must replace the lost watchtower within the challenge window. The simulated one
did so after 3 to 6 s of any unrecovered peer, which is up to most of a simulated window and also hid a peer that fails to recover from a serving leader. It now acts after 1 s, and only
if no leader serves. That still hid the stall, which [the servers now resolve](watchtowers.md#a-new-leader-while-one-watchtower-is-lost) unless two replicas restart too.

## Checks that a model-labelled review found too weak

- Every audit could leave a live zone unproved. The one after the heal now must prove all, and be recent.
- Streams were closed when the faults ended, so one that had stalled passed. `StreamProgress` now requires their whole chains.
- A wallet could report a seal that the ledger did not have.
- No run reached the ledger's snapshot interval, so the fault that damages the snapshot found no file. The simulated ledger now takes one every four blocks.

Two failures were the checker's own. It counted a delivered payment twice if the sealed zone had also credited it and no client had seen that receipt (seed 1417). And in seed 8010767
a file fault had given a watchtower its peer's log, whose blocks `StoreThenRelease` did not count as synced there.

## One seed in a thousand failed a check of money

A sweep of 30,500 seeds had 33 failures. The first guess was one bug in the ledger, since the reports were a short supply, wrong deposit totals and exits that were paid 0.
Printing the ledger's events beside the moment at which the run considered itself settled showed eight causes.

| Seeds | Symptom | Cause | Wrong side |
| --- | --- | --- | --- |
| 22 | `Conservation`, `Supply`, `ExactExits` | A deposit or an exit from the fault phase reached the ledger between the final reads. In the six that were traced, it came 1 to 5 blocks after the settlement | The check |
| 3 | `Settlement` | A delivery waited for a lost zone that nothing sealed | The ledger |
| 2 | `NoException` | A watchtower had lost both its first segment and its marker file, and refused to start, as for an unmounted archive | The simulated operator, who now creates the file that the error names |
| 2 | `Progress` | The simulated operator's delay before a retirement had no bound | The scenario |
| 1 | `Progress` | A Raft leader could not read an uncommitted entry | The replica |
| 1 | `NoAvoidableSeal` | The ledger lost power with the operator's request, which then waited 5 s | The operator's command |
| 1 | `Settlement` | Three zones in the fallback ended with slices that were not zero, but whose sum was. Every exit was exact | The check |

**Final reads.** Waiting for the clients' calls to end would not do, since a cancelled request still arrives. The reads are now repeated until the ledger's totals and the
number of signed debits are the same before and after them. The late deposit or exit is then checked like any other.

**The stranded delivery.** Zone A was sealed, and its watchtowers proved a transfer to zone B, which was destroyed. Watchtowers request a close only for transfers that are not proven,
and every owner in B had already exited, so B was never sealed and the money stayed in its slice. A duty could have filed the request, but A's watchtowers may be lost too. So the ledger starts B's
countdown itself, `W/2` blocks after it told B to close the link. Test: `DeliveryRulesTest.zoneThatNeverClosesTheLinkIsSealedOnlyIfADeliveryWaits`.

**The unreadable entry.** A replica repairs its log with a snapshot, which covers only applied entries. This leader needed a later entry for its followers, so nothing committed, and it took a snapshot
every few milliseconds while its heartbeats kept it in office. It now discards its state, as it does for a committed entry that it cannot apply. Test:
`RepairTest.aLeaderThatCannotReadAnUncommittedEntryLetsItsPeersContinue`.

## A zone lost with all its disks

The checker could have bounded each payout by the evidence that survived, but that would repeat the ledger's formula. Instead the owners store all their evidence first, so every existing check
of exactness applies. A first version partitioned the zone from its peers, and half the runs never lost the disks: a pending state cannot be read without the recipient's zone. Only link traffic is dropped now.
The first 200 such runs found two bugs.

- **Payees were not paid when two zones were in the fallback.** The recipient's books had received four transfers above the sender's books, and nobody was left to prove them. They counted against the link's amount in flight
  without having been netted, so two later, proven transfers exceeded that bound for good. The bound protects debits that the sender's books cover; one above them is netted by its own proof. It no longer applies
  while the recipient's books are ahead. Test: `DeliveryRulesTest.deliversAProvenDebitAlthoughNobodyProvesAnEarlierReceivedOne`.
- **A gateway served no ledger head for over 10 s.** After one missed answer of the ledger it asked the watchtowers, 3 s each, and all other reads of the head waited behind that request. A rebuild timed out, and its zone was sealed.
  Test: `GatewayTest.servesTheHeadOfARestartedLedgerWhileWatchtowersAreSilent`.

## The read overload

The first check required every wallet to pay during the overload. It failed, because a wallet that must first read its history has the lowest priority, as designed. The check now submits transfers directly.

## The next two sweeps

With the new scenarios, 5 of 31,600 seeds failed, and after those fixes 5 of 103,093.

| Seeds | Cause | Change |
| --- | --- | --- |
| 1 | A wallet's exit from a lost zone sent its covered credit once, and ignored the result. The ledger never included it, and two payees lacked their deliveries | `exit` succeeds only once the ledger has its proofs. `LostCreditsTest.exitReturnsOnlyOnceTheLedgerHasStoredItsProofs` |
| 1 | A gateway answered for the ledger with a watchtower's old head, and the SDK called evidence under a new key forged | The SDK asks for `consistency=current`. `GatewayWalletTest.watchtowersOldHeadDoesNotMakeEvidenceForged` |
| 3 | `two_watchtowers_lost` also lost the third watchtower, which is the documented overpayment of the fallback | The scenario loses one of the other two |
| 3 | Under the first rules a new leader replays the watchtowers' blocks. They were restored from backups meanwhile, and nothing told them what they had lost | The leader announces its released height during the replay. `FirstRulesTest` |
| 1 | The start waited only for the first zone of a group. The second then lost all its disks before any watchtower had its first block, and signed that height again. No node can tell that from a first start | The start waits for every zone |
| 1 | Faults stopped the ledger so often that the fallback needed more than 12 rounds | Such runs get 24, which suffices if the ledger runs only between rounds |

## A verdict that a lagging watchtower contradicted

One of the next 100,800 seeds failed: in seed 50005382, `WalletVerdicts` found no state for four final payments. The check was wrong. It named the zone's replicas but used a stale reader,
which prefers gateways, and a gateway sends `consistency=stale` to a watchtower. A replay on the same build with extra reads showed it:

| Source | Head sequence |
| --- | --- |
| The check's read | 29 |
| The three watchtowers, stale | 33, 29, 33 |
| The watchtowers, current | 33 |
| The zone | 33 |

With the zone's chain every verdict agreed. The check now reads a live zone linearizably. That is stricter, since a lagging watchtower could also hide the state of a payment that was reported as abandoned.

## An empty archived index run

Two of 100,000 seeds timed out in a final history read, long after the last fault. Their errors named a gateway and a follower, but both traces showed the same index rebuild repeating on three watchtowers.

| Seeds | Cause | Change |
| --- | --- | --- |
| 90034530, 90037777 | Archiving dropped every record of a run, so it wrote no object. A range lookup read that object anyway, and marked the run as damaged. Each rebuild produced another empty run | `Run.collectEntries` skips an empty run, as `findFloor` and merges already did. `HistoryIndexTest.emptyArchivedRunIsSkippedAndNotMarkedAsDamaged` |

## Credits that a wallet has not read

`all_disks_lost` imports each owner's whole credit chain, which hid that `refreshEvidence` stored only the newest credit. That credit pays every reported balance, but if it is above the frozen books the ledger cannot add
a delivery to it: `LostCreditsTest` pays 846 of 923. `refreshEvidence` now also stores the covered credit and the later ones. A balance and `synchronize` do not, because they would then wait for the ledger.

The TypeScript SDK also called evidence forged on a watchtower's old head, and now asks the ledger first. Its exit already submitted each proof until a block included it.

## A simulated gateway forwarded a request to itself without end

Seeds had become about four times as expensive: 200 took 702 core-seconds. The first guesses were the wallet's new evidence reads and slow hosts. A profile showed the gateway's tunnel instead, and a count
by topic found 8.7 million requests from gateways to gateways in 16 seeds, against 93,000 messages of the next topic.

A gateway's front forwards `/v1/topology` to its core. A real process has a router for each. The simulated one shared one router, which lacked that route, so the request fell through to the front again.
The SDK began to ask for the topology when zones could be added. No check failed, since the call only timed out. The simulated gateway now has two routers too.

| Change | Seeds | Core-seconds a seed, with compilation |
| --- | --- | --- |
| Before, under the profiler | 200 | 3.5 |
| Two routers | 1,000 | 0.81 |
| Also a 6 GiB young generation and huge pages | 1,500 | 0.48 |
| Also `String.contains` in `SyncedWrites`, a 14 GiB young generation, and 28 threads on the same 8 cores | 6,000 | 0.54 |

These are single runs of different seeds and lengths on a loaded machine, so only the first step is clearly a gain. The byte-wise search of synced writes had 8% of the Java samples; its replacement was not timed alone.
Signature verification has 21%. A cache for it would need a hook in the production verifier, and was not built.

## Directed scenarios

Four defects were caught by at most 6% of selected seeds and ran outside CI, where one stopped being caught unnoticed. The attestation quorum and lost slots had no defect at all.
A narrower seed filter would still depend on luck after each change to the servers, so each now has a script that builds its state.

The first script for `last_books` only withheld the zone's books until the seal, and caught nothing: that claim is filed only for blocks whose release is unknown. The script now leaves the last blocks
on one watchtower. Ignoring a lost slot or `last_books` leads to the fallback, which usually still pays exactly, so those scripts check that it does not begin.

## Two sweeps of 100,000 seeds

The seeds from 90000000 had three failures: two from the empty index run, and a [stale read](current-reads.md#a-sealed-zones-last-blocks). After those fixes, the seeds from
91000000 had six. Four were a destroyed zone that the simulated operator never sealed, and now pass. The other two were bugs.

**91099830: two recoveries waited for each other.** All watchtowers were restored, and heard from the old leader that block 16 was released. That leader's disk filled before its journal had synced blocks 14 to 16.
The replicas still held them, but the next leader signs only after two watchtowers have recovered, and those waited for block 16. A waiting leader now announces which blocks it retains, and a watchtower that can
accept blocks stops waiting for those. Taking the lowest announced height was rejected: a rolled-back leader would then end the wait too. `RestoredWatchtowersTest` has the case.

**91088811: orphans outlived their predecessor.** The zone had signed another transfer at sequence 14. When the pipeline became orphans, the store skipped 14 and 15 as decided, but kept 16 to 18, which were built on them.
They stayed unknown until their expiry, 30 s later. A wallet normally signs such a payment again at once, which hid this; this one was exiting. The store now adds the whole chain and then applies the stored
states. The TypeScript SDK keeps transfers in flight in the same tree as orphans, and by reading does not have the bug. `UnresolvedPaymentTest` has the case.

## Three more sweeps

The 100,000 seeds from 92000000 passed. After the ledger's tables were packed, one of those from 93000000 failed. **In 93016533, a flipped byte stopped the ledger**: it hit the version of a
snapshot's page, which was read before the checksum, and looked like a later release's. `LedgerFilesTest` now flips every byte of a snapshot. With that fix, the 100,005 seeds from 94000000 passed.

## The sweep with sites, grants and moves

The seeds from 400000008 ran at idle priority beside other work, in batches, each on the newest build. Another 6,000 began at 500000000. The aims were 100,000 seeds and 50,000 with sites, and **both were missed** for lack of CPU time.
Every run places its servers in three sites. The table counts those in which a site was silent, and among them those that had to pay within 15 s of a second site's failure.

| Commit | Seeds | A silent site | With the bound of 15 s | Failures |
| --- | --- | --- | --- | --- |
| 9ce781ea | 8,500 | Not counted | 1,741 | 4 |
| 861d0b95 | 8,500 | 3,433 | 1,757 | 0 |
| e1fc96dc | 5,500 | 2,195 | 1,141 | 0 |
| e94a9929 | 7,500 | 2,985 | 1,558 | 1 |
| 0875792c | 3,000 | 1,198 | 628 | 0 |
| 949afbc4 | 22,000 | 8,827 | 4,576 | 1 |
| Total | 55,000 | At least 20,379 | 11,401 | 6 |

| Seeds | Check | Cause | Disposition |
| --- | --- | --- | --- |
| 400000488, 400002542, 400006897, and 73200571 on 01aa49eb | `ClientCall` | The Java SDK did not wait for the next key to confirm a grant | [Fixed](bugs/bug-grant-under-retired-key-throws.md) |
| 400007377 | `ClientCall` | The check was wrong. The ledger stored a seal and stopped before its listeners ran, so the check did not know of the seal that a client then reported | The check also reads the head that a ledger recovers. The seed passes on its own build with that change |
| 400024483, and 30 on the same commit | `WalletVerdicts` | A wrong answer: a restored wallet that had exited denied a payment of its chain | [Fixed](bugs/bug-exited-wallet-denies-its-payment.md). Both seeds pass on their own build with the fix |
| 400043276 | `NoException` | The ledger's leader could not read an old block, and kept leading | [Open](bugs/bug-ledger-leader-keeps-unreadable-block.md) |

**Additions.** From 861d0b95 on, every run has the topology's gossip and the fetch of revocations at a start, and from e1fc96dc on slow worker threads. Neither has caused a failure.
A timeout in the harness escaped as an `AssertionError`, which would have ended a sweep. It is now the seed's failure.

**Cost.** A profile of 100 seeds was flat. Signature verification had about 20% of the samples and signing 5%, so a cache was again not worth a hook in the production verifier.
Compilation was the larger cost: the first 500 seeds of a JVM took 694 to 914 core-seconds, and later batches 390 to 564. So the sweep kept one JVM for each build. The simulation's code was not changed for speed.

**The pinned seeds.** `SimulationTest` keeps 61 seeds that once failed, but new faults and workloads have changed what each does. Restoring their runs would need the old code, so they now count only as further random runs.
