# An interrupted `grant-support` cannot be repeated

**Open. Found by** a model-run tester of the operator's tools.

**How it shows.** The command stops after it has written its key. The repeat fails with "--output FILE already exists", although the runbooks say to
repeat an interrupted command. Deleting the file first works.

**Cause.** `GrantSupportCommand` writes the key before the watchtowers' `support.json` files, and records no intent. It cannot tell its own file from another.

**Test.** `InterruptedCommandTest.interruptedGrantCanBeRepeated`, expected to fail. A write error stands in for the kill.

**Next.** Record the name and public key in `operator/unfinished/` first, and reuse an `--output` file that matches the record.
