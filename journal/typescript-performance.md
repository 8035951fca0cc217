# Speed of the TypeScript SDK

All figures are from Node.js 20 on a 32-core virtual machine that other jobs kept at a load average of 45 to 120. Differences under about 20%
are noise.

## Signatures

Each history entry has its sender's signature. `@noble/curves` takes 1,880 us to verify one and 945 us to sign, so 100,000 entries would take over
3 minutes. OpenSSL verifies in 102 us, but its rule is not the protocol's.

WebCrypto exposes native Ed25519 in Node and in browsers. If `A` and `R` are canonical and not of small order and `S` is in range, a native
acceptance implies the protocol's cofactored equation. Those conditions need only comparisons of the encodings. Every other signature, and every
native rejection, goes to `@noble/curves`. The price is an asynchronous verifier.

Listing credits, in us per entry, three alternating runs each:

| Version | Wall time | CPU time |
| --- | --- | --- |
| Without WebCrypto (2,000 entries) | 2,280, 2,277, 2,583 | 2,551, 2,430, 2,958 |
| WebCrypto (15,000 entries) | 301, 289, 309 | 452, 454, 457 |
| The same with flat hexadecimal strings | 243, 332, 262 | 413, 417, 450 |

A profile showed `bytesToHex` and the garbage collector above SHA-256, because each hash was built as a rope. Flat strings gained less than that
suggested: about 6% of the CPU time. What remains is spread over SHA-256 in JavaScript for about 20 Merkle nodes per entry, conversions between
hexadecimal and bytes, and WebCrypto's call overhead. Pages are not prefetched. Caching verified inner nodes per block was not tried.

## Paying a reference once

The first version asked the zone to search for each reference, which needs no local history. It was the worst gap:

| 1,000 concurrent payments | Median | Range |
| --- | --- | --- |
| No reference | 563 ms | 542 to 624 |
| A search for each reference | 2,574 ms | 2,145 to 3,052 |
| An index in memory (a later run) | 560 ms | 402 to 636 |

A full index, rebuilt at each start, would cost about 30 s per 100,000 earlier payments before the first new one. A persistent one would turn
the two-method store into a database. So the wallet indexes its own debits as they are decided, and catches up by scanning only if that is
cheap: a search costs about 2 ms and a scanned state about 0.25 ms. After a restart on a long chain it still searches (2,503 ms), and trusts the
zone for completeness. Refund totals always come from a scan, because a search cannot match a prefix.

## One batch at a time

A sliding window of transfers would hide a slow recipient's 2 s from the next batch, but needs overlapping writes and partial abandonment. It
was not built. One batch of up to 512 at a time reaches about 1,800 payments a second from one wallet.
