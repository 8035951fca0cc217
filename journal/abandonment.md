# Abandonment against equivocation

## Problem

A pending transfer must complete or be abandoned with the sender's state unchanged (P4), yet no zone may sign two successors of one
state (P2). If a signed transfer could be abandoned, the sender's next payment would be that second successor.

## Options

These were compared by reasoning, not built, so there are no numbers.

| Option | Verdict |
| --- | --- |
| Abandon after the sender's zone has signed | Breaks P2 at the next payment |
| An unsigned prepare at both zones, then sign | Correct, but adds a commit and a round trip to every cross-zone payment, and a decided transfer is still pending in a partition |
| Decide every refusal before signing; a signed transfer always completes | Chosen. The recipient's zone has no reason to refuse, and a zone that never returns is handled by a reclaim, which is a new credit and no fork |

## Details that took thought

- **Expiry is a signed refusal.** The first idea was to let a wallet conclude "abandoned" from any released header whose time is past
  `expires_at`. That header does not prove that the transfer is absent from the blocks before it, so the wallet would have had to trust an
  unsigned answer. An expired resubmission now gets a refusal entry like any other, and every abandoned outcome has evidence.
- **A repeated refusal is a new entry.** Keeping the first refusal's Merkle path for 30 s would cost about 600 bytes each. The table keeps
  41 bytes (id, expiry, reason), and the state machine refuses again.
- **Refusals are forgotten by block time, not by batch time.** A batch that yields no block leaves no trace in the watchtowers. Had its time
  evicted a refusal, a zone rebuilt from a snapshot plus blocks could have fallen back to an earlier time with the refusal gone, and signed
  the transfer. This was caught while designing the rebuild.
- **A leader with a fast clock.** Block time never falls, so one leader that is an hour ahead would freeze zone time for an hour, and nothing
  would expire. `ZoneClock` keeps advancing at 7/8 speed until the wall clock catches up, and errors and reads tell wallets the zone's time.
