# One damaged segment stopped a TypeScript wallet's exports and exit

**Found by** a model-run tester of the clients, on real processes. Moving the credits into segments caused it.

**Symptom.** With one bad byte in `credits-0.json`, every export threw, and `exit` filed no receipt, pending payment or withdrawal. With the file missing, the first export lacked its credits, although the zone had them.

**Cause.** A segment that did not parse was an error. A missing one became a gap only after the export had filled the gaps.

**Fix.** The document has each segment's hash: a model-run tester of the first fix flipped a bit that still parsed, and a restore rejected the export. Damaged and missing segments become gaps, and the refresh before an export looks for them first. A damaged file stays until a new segment needs its index. An error of the store's `load` still fails the call, since it may pass.

**Tests.** The last three of `recent-credits.test.ts`.

**Cost.** An export reads the segments twice, and each is hashed.
