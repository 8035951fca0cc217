# A killed operator command left temporary files

Found by a model-run tester of the operator's tools.

**Symptom.** After SIGKILL, a node's directory could hold `.NAME*.tmp`, also with a private key (mode 0600). Repeating the command did not delete it.

**Cause.** `SecretFiles.write` gave each temporary file a random name, and deleted it only in a `finally` block. So did the CLI's `OutputFile`.

**Fix.** Both first delete the temporary files of the same name. A `SecretFiles` writer whose file a concurrent one has deleted starts again. One fixed
temporary name was rejected: a writer could rename the other's incomplete file.

**Tests.** `InterruptedCommandTest.repeatedCommandDeletesTheTemporaryFileOfAKilledRun`, which creates the file instead of killing a process, and
`SecretFilesTest.concurrentWritersSurviveTheDeletionOfTheirTemporaryFiles`.

**Cost.** Each write lists up to 1,000 entries of its directory, so a leftover can stay in a larger one. It also stays until the same file is written again.
