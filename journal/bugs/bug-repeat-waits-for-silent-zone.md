# A restored wallet did not find its own zone's payment while another zone was silent

**Found by** simulation: seed 9246809 of the commit e3a79c92, by `Progress`.

**Symptom.** A repeat of a signed payment ended as `not_sent` for as long as another zone and its watchtowers were silent. It paid nothing twice.

**Cause.** Only the first call of the queue was looked up beside the search of the other zones. The later ones waited for that search.

**Fix.** After a failed search, the Java wallet looks up the waiting calls in its own zone.
A model-run comparison of the SDKs found the same in TypeScript, even for the first call, since a plan awaits every zone's search. Once a plan has taken 2 s, `RepeatFinder` searches the wallet's own zone beside it.

**Test.** `SilentZoneRepeatTest`, and "finds a repeat in its own zone" in `moves-and-exits.test.ts`.

**Cost.** Up to 32 lookups after each failed search. In TypeScript, one more search for each call that waits 2 s in a wallet that has paid and needs other zones.
