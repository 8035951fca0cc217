# Two kinds of payment stay `unknown` for over 30 s after a heal (open)

**Found by** the simulation on commit 5b4589f2, in five of the first 11,741 seeds from 94400000. Each violates `Progress`, which checks P4's 30 s. No money moves wrongly.

**A first payment beside a lost zone** (seed 94401048, and three more). Its call times out before its own zone has signed, and another zone is lost with its watchtowers. The wallet does not send the transfer again
without a search, and cannot rule it out until about 30 s after it signed it. The payment is `not_sent` from then on, as [every first payment is](bug-new-key-waits-for-every-zone.md).

**A restored wallet's payment above its balance** (seed 94407710). A transfer of the lost store may have a smaller amount and still be valid, so the answer is `unknown` for 40 s after the wallet's first read.

**Failed attempt.** Sending the first transfer again without a search passed 16,479 seeds, but [paid a reference twice](bug-timed-out-first-payment-blocks-channel.md) beside a wallet of dceecdca.
Nothing was tried for the second kind, whose wait prevents a false `abandoned`.

**Possible fix.** Let an owner void a sequence at its zone, which decides every transfer for it at once. That needs a new zone rule.

**Test.** The two tests of `CancellationTest` build these cases, and are expected to fail.
