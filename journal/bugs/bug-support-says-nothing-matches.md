# `nereid support` said "Nothing matches." when it did not know

Found by a model-run tester of the operator's tools.

**Symptom.** The output started with "Nothing matches." for the id of a credited deposit, and for any id if no watchtower answered. A warning with the real state followed.

**Cause.** `SupportCommand` printed the line whenever the report had no match, whatever its warnings said.

**Fix.** It prints the line only for a search without a warning. The exit code stays 1.

**Tests.** `OperatorCommandsIT.supportDoesNotDenyACreditedDeposit` and `supportClaimsNoAbsenceIfNoWatchtowerAnswers`.

**Cost.** None.
