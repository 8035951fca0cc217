# A statement that was cut off by a full disk exited with 0

**Found by** a model-run tester of the wallet.

**How it showed.** `statement > FILE` wrote 479 of 1,000 rows, with no message.

**Cause.** `PrintWriter` and `System.out` hide failed writes, for every command.

**Fix.** Each command ends by checking its output, and a stream of events checks after each one.

**Test.** `WalletCommandsIT.failedWriteToStandardOutputFailsTheCommand`.
