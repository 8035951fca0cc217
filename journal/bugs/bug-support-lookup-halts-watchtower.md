# A support lookup halted a watchtower that had given up a zone

Found by a model-run tester of the operator's tools.

**Symptom.** After `drain-watchtower --zone 1`, `nereid support TRANSFER_ID` for an older transfer of that zone halted the source with
`zone is 1, but this watchtower stores zones [0]`.

**Cause.** The index of transfer ids is shared by all zones and never forgets. The lookup asked for the moved zone's reader inside a callback, where the exception was fatal.

**Fix.** `HistoryReader.findTransfer` treats a position in an unassigned zone as absent. The answer names the zones that were searched, so the client asks the others.

**Test.** `SupportClientTest.formerWatchtowerOfAZoneReportsItsTransferAsAbsent`.

**Cost.** None.
