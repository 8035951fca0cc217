# A search that omits a payment makes it pay again

**Open.** Found by a model-run review of the known faults.

**Symptom.** A wallet whose store lacks some states asks the zone whether they hold a reference. If the answer wrongly omits the match, the wallet pays it again. That takes a
compromised node, or a fault in one watchtower's index that passes its checksums.

**Cause.** Each element of a page is signed, but the absence of others is not. The leader checks a filtered page's head, and takes the rest from one watchtower.

**Test.** The expected failure in `moves-and-exits.test.ts` changes the reference in the search's URL.

**Not tried.** The leader could require an empty filtered page from two watchtowers, which covers one bad index and costs a second read for every payment with a new reference. Against
a compromised node, the wallet must read the states that it lacks by their hash chain, as `payouts` does. For a long history that never ends on a slow link, and the cold start's limit
of 25 KB allows only about ten states. A signed index of references would be a new protocol.
