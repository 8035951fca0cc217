# `export-titles` wrote every balance of a zone with mode 0644

Found by a model-run tester of the operator's tools.

**Symptom.** Any user of the operator's machine could read the file.

**Cause.** It was written like a public file.

**Fix.** It has mode 0600.

**Test.** `OperatorCommandsIT.fundsManyChannelsOnceAndProvesTheirTotal`.

**Cost.** None.
