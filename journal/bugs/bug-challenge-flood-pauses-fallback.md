# A flood of challenges paused every payout in the fallback

**Found by** a model-run review of the known limits.

**How it showed.** An owner of 200 exits challenged each with its next state in every block. No window of a zone in the fallback advanced until those states ran out.

**Cause.** A block that challenges filled paused the windows of whole zones, so that no challenge was late.

**Fix.** `ChallengeLane` pauses windows only for watchtowers' challenges and for each exit's first one, whose numbers are bounded, and serves those first. A repeated challenge that waits, or that a full lane refuses,
holds only its own exit: the ledger logs `HoldExits`, and the fallback does not pay that exit for `W` blocks.

**Test.** `FallbackHoldTest`.

**Rejected.** Holding only the exits with a queued challenge, and never pausing. A watchtower submits about 1,000 challenges at a time, so most of a mass exit's are not queued yet.

**Cost.** An instruction of version 3 of the rules, which takes one claim of a congested block. A stale exit that is challenged twice during a flood is paid up to `W` blocks later.
