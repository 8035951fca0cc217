# What an audit may call verified

## Problem

Relabelling a failing `checkpoint` as `latest_block` and zeroing the unsigned `overpaid_total` needs no key, and both SDKs accepted the result. A server
could replay an old cut. One zone lost with its watchtowers stopped every audit, while the CLI went on reporting the last cut as a success.

## Options

| Option | Result |
| --- | --- |
| Sign the watchtowers' comparison of exits | Not built. The audit must go on for a sealed zone without watchtowers, so a forger would drop the signed comparison instead. It adds a positive statement, but closes no hole. |
| Fail whenever a zone lacks a checkpoint | A sealed zone never signs again, so the audit would fail for ever. |
| Only a checkpoint proves a zone; an unsealed zone without one fails | Chosen. The ledger signs the seal, so no edit can claim it. The unsigned comparison can still fail an audit, but never verifies a zone. |

The strict rule alone would fail audits during every election. A watchtower therefore prefers its last proved cut for half the age limit.
That limit is 10 blocks or 20 s: ten blocks of a test network last 2 s, which is less than the time that a zone has to close an epoch.

`age_blocks` does not reveal a replay, since an old proof carries its own old head. Fetching calls also compare the ledger's signed time with the local
clock, which is the only check that notices a dead ledger.

An unavailable zone enters the equation with empty books. Its terms and links are then wrong one by one, but their sum is exactly what the pool has left for it.

## Retired keys and statuses

The SDKs apply the ledger's rule for retired keys to entries, not to headers: a rebuild must still verify blocks above the settled books, and a
proof of equivocation must count under a retired key. A head cannot bind `reclaimed` to one transfer, only to a link, so the docs list it as unverified.

## Title proofs

A sum tree hashes each sibling's sum, so no proof over it can hide a neighbour. Commitments that add would keep the public sum, at a curve operation for
each changed node; that was not tried. The tree now hashes only hashes. The cost is that owners no longer check the sum between them: an auditor recomputes it from
the list of leaves. The tree is derived state, so the switch of rules only marks every leaf as changed.
