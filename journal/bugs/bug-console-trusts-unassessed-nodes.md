# The console hid nodes that it could not assess

**Found by.** A model-run tester of the console, in Chromium.

**Symptom.** With a ledger that answered `/v1/node` with 500 it said "All zones healthy". With unexpected fields in `/v1/status` it stayed at "Reading
the nodes…".

**Cause.** A missing report counted as no failure, and an assessment that threw counted as none yet.

**Fix.** Such a node, or every node if the assessment throws, is shown as "Health unknown" with the cause.

**Test.** `UnknownHealthTest`. No test puts a proxy before a node.

**Cost.** A node of the first release, which has no `/v1/node`, is shown as unknown. `nereid status` still ignores a missing report.
