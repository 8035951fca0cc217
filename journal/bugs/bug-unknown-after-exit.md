# An exited wallet's payment stayed `unknown` for over 30 s

**Found by** simulation: seeds 9208305 and 9215501 of the commit e3a79c92, by `Progress`.

**Symptom.** A transfer lost its answer, and the wallet exited. Beside a zone that was lost with its watchtowers, each repeat was `unknown` until the transfer had expired.

**Cause.** A repeat sends the transfer again only after a search of the key's other zones, which could not finish. The zone's view showed the exit, after which it signs nothing, but only an expiry removed a transfer.

**Fix.** A view with the exit decides every later transfer, in both SDKs. The repeat is then `not_sent` until the search can finish.

**Tests.** `TransferBeforeExitTest` and `attempts.test.ts`.

**A fault of the check.** Seeds 9201105, 9212880 and 9213477 failed in the same way without a fault of the wallet. A payment was rightly `not_sent` until the fallback, and was then in flight for
a moment, when the check applied the 30 s since the heal. It now allows 8 s from the last `not_sent`, and never more than the deadline for `not_sent` itself.

**Cost.** None.
