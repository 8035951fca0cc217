# A short outage with status 404 made watchtowers rebuild intact indexes

Found by a model-run tester of the operator's tools, on real processes.

**Symptom.** For a few seconds the bucket answers 404 `NoSuchBucket`, as a proxy without its route may. Every watchtower fails `data_damaged` and rebuilds the archived index files
that it has read, which takes longer the more history there is.

**Cause.** `S3ObjectStore` took every 404 for a lost object.

**Fix.** Only `NoSuchKey` is damage at once. Another 404 is an outage, and becomes damage if the probes can read other objects.

**Test.** `S3ObjectStoreTest`.

**Cost.** None.
