# A killed operator command leaves temporary files

**Open. Found by** a model-run tester of the operator's tools.

**How it shows.** After SIGKILL, a node's directory can hold `.NAME*.tmp`, also with a private key (mode 0600). Repeating the command does not delete it.

**Cause.** `SecretFiles.write` gives each temporary file a random name, and deletes it only in a `finally` block.

**Test.** `InterruptedCommandTest.repeatedCommandDeletesTheTemporaryFileOfAKilledRun`, expected to fail. It kills no process: it creates the temporary
file of a `support.json` as `SecretFiles` does. Keys are written by the same method.

**Next.** Delete a file's stale temporary files when it is written again, without removing that of a concurrent writer.
