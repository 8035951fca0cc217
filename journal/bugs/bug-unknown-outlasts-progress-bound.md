# Two kinds of payment stayed `unknown` for over 30 s after a heal

**Found by** the simulation on commit 5b4589f2, in five of the first 11,741 seeds from 94400000. Each violates `Progress`, which checks P4's 30 s. No money moves wrongly.

**A first payment beside a lost zone** (seed 94401048, and three more). Its call times out before its own zone has signed, and another zone is lost with its watchtowers. The wallet does not send the transfer again
without a search, and cannot rule it out until about 30 s after it signed it. The payment is `not_sent` from then on, as [every first payment is](bug-new-key-waits-for-every-zone.md).

**A restored wallet's payment above its balance** (seed 94407710). A transfer of the lost store may have a smaller amount and still be valid, so the answer is `unknown` for 40 s after the wallet's first read.

**Failed attempt.** Sending the first transfer again without a search passed 16,479 seeds, but [paid a reference twice](bug-timed-out-first-payment-blocks-channel.md) beside a wallet of dceecdca.
Nothing was tried for the second kind, whose wait prevents a false `abandoned`.

**Options.** These were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Report `not_sent` for the restored wallet's call | True, but the reference still has no verdict within 30 s |
| Force a block, to save the 10 s by which a view's time may lead | Enough for the first kind. A lost store's transfer can still be valid for 30 s after the first read |
| Void one sequence | The owner's next transfer needs that sequence too |
| Void one reference | Its canonical form depends on the JDK's Unicode tables, which a replicated rule must not |
| **Expire the channel's transfers up to a time** | Chosen |

**Fix.** A cancellation is a transfer that no zone could sign, so it needs no route, message or stored format. The zone keeps its expiry as one more row of the refusal table, which snapshots, digests and rebuilds
already cover, and which deletes it after at most 30 s. The rule is version 4, since an earlier log may hold such a transfer, refused as `invalid_totals`.

**Safety.** The refusal of a cancellation for sequence n is in a released block. At that block the chain ended at n - 1, which the wallet has searched, and no later block signs a transfer that expires by the cancellation's time.
The wallet takes that time from its own transfers and from the bound that it already kept for a lost store's. A cancellation only prevents signatures, so it cannot pay twice. Any other answer leaves the payment `unknown`, as before.

**Tests.** `CancellationTest`, `RestoreTest`, `ExecutionRulesTest.onlyVersion4CancelsTransfers` and `moves-and-exits.test.ts`. The simulation's wallets cancel under faults, its attackers replay the cancellations, and `WalletVerdicts` checks each `abandoned` against the chain.

**Cost.** One hash for each transfer while the zone's refusal table is not empty. A second device's next transfer within 10 s is refused once, and signed again; a wallet of an earlier release repeats that for up to 10 s.
In those seconds, TypeScript abandons an invoice that expires within 30 s as `expired`. A lookup never signs, so after a restore it is still `unknown` for 40 s, or until a `pay`.
