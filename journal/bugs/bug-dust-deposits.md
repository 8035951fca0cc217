# Dust deposits opened channels until replicas ran out of heap

**Found by** a model-run review of the known limits.

**How it showed.** The ledger takes 10,000 deposits a block, and a zone must consume each. Deposits of one minor unit opened 1,500,000 channels in five minutes, and nothing stopped them.

**Cause.** The [channel limit](../channel-limit.md) bound only payments.

**Fix.** `DepositLimit` rejects a deposit that would add a channel record above the ledger's `max_channels`, both when it is offered and when a block takes it. A further tenth is left for deposits of at least
the minimum withdrawal, so dust closes no zone to new depositors. It is a rule of admission, and old logs replay unchanged. An exit needs a positive balance, so its channel exists already.

**Test.** `OpenLimitsTest.dustDepositsOpenNoMoreChannelsThanAReplicaHolds` and `DepositLimitTest`.

**Rejected.** A share for each paying account: deposits to ledger accounts create those for nothing. The zone's own count, reported to the ledger: the ledger cannot tell a new channel from one that a payment
opened, so a zone that payments had filled would refuse its users' first deposits.

**Cost.** A network with more than 1,000,000 such channels in a zone must raise the ledger's setting. Someone who deposits 100,000 minimum withdrawals fills the reserve, and the operator must then raise it too.
The two limits add up: payments and then deposits can open 2,600,000 channels, which computes to 826 MiB at 333 bytes each, of the 1,465 MiB that a replica requires for a zone.
