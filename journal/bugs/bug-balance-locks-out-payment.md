# `wallet balance` made a concurrent payment fail

**Found by** a model-run tester of the clients.

**Symptom.** While one script polled `wallet balance`, 3 to 6 of 12 payments failed with "in use by another wallet process". Nothing was paid twice.

**Cause.** `balance` opens the store if it is free, to save the evidence, and a spender could not tell it from another spender. `export --evidence` and `status` did the same.

**Fix.** These commands first take a second lock, `reader/`. A spender that finds the store locked waits for that lock, and tries once more while it holds it. It still fails at once beside another spender.
Reading without the store was rejected, since `balance` would no longer store the latest state for an exit.

**Test.** `WalletCommandsIT.paymentWaitsForACommandThatOnlyReads`.

**Cost.** A payment may wait for one read, up to its timeout. Only the CLI waits: `Wallet.open` in a Java program still throws `LockedException` at once.
