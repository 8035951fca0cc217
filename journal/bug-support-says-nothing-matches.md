# `nereid support` says "Nothing matches." when it does not know

**Open. Found by** a model-run tester of the operator's tools.

**How it shows.** The output starts with "Nothing matches." for the id of a credited deposit, and for any id if no watchtower answers. In both cases
a warning follows that gives the real state, and the exit code is 1.

**Cause.** `SupportCommand` prints the line whenever the report has no match, whatever its warnings say. Watchtowers find a deposit only by its channel.

**Test.** `OperatorCommandsIT.supportDoesNotDenyACreditedDeposit` and `supportClaimsNoAbsenceIfNoWatchtowerAnswers`, both expected to fail.

**Next.** Print the line only for a complete search that found no deposit either.
