# A key's first block

## The problem

A new leader detects lost disks by comparing its chain with the watchtowers' heads. Before a key's first block reaches them there is nothing to compare, and
three wiped replicas look like a new zone, or like a rebuild that has just begun. One simulation seed signed block 1 twice this way. It was taken for harmless and
unavoidable, and the simulation's faults were delayed instead.

Both guesses were wrong. A leader signs up to 16 blocks ahead of the release, so those blocks can hold a deposit and a payment. In `FirstBlockTest` the zone signed two
debits with sequence 1 of one channel, which breaks P2, whether the first blocks were dropped, delayed, or stored by one unreachable watchtower.
`LostDisksTest` showed two headers of one height after a rebuild's cut. Only watchtowers receive an unreleased block. By reading, one that sees both headers
files them, which retires the key. One that was cut off from its peers released its own once the ledger's books passed that height, since it
compared no hash. It now does (`ReleaseTest`).

## Options

| Option | Verdict |
| --- | --- |
| Require the heads of all three watchtowers at a first start | It misses a block in flight, and a rebuild beside a lost watchtower would never finish |
| Record the first start on the ledger | A new claim and format, for a fact that the first block can record on the watchtowers |
| Take no payment until the first release | It keeps P2, but the two headers differ in their time and salts, so the key can still be retired |
| **The same, and the first block depends on no clock, randomness or input** | Chosen. A second start signs the same bytes |

The block is the one that a change of rules already signs: the state's digest alone. A batch with the time 0 requests it, so no format changes. A second block
is signed only after two watchtowers have the first, and any two heads then expose the loss.

## Costs and limits

- A new or rebuilt zone takes its first input one commit and one release later. That delay was not measured.
- A leader that has not read the ledger since its start does not know a rebuilt zone's cut, so it signs one more such block, unless it has an unreleased one.
  At first it always did. A model-labelled review noted that losing all three disks just then could yield two headers of that height, and `LostDisksTest` reproduced it.
- If a watchtower reports the first block, the wiped zone needs a rebuild like any other, since later blocks may exist.
- Old disks can lack any unstored block, not only the first. That takes two or three of them at once, and is listed in [security](../docs/security.md#other-limits).
