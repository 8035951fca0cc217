# Two tabs opened one `IndexedDbStore` on a plain-HTTP page

**Found by** a model-run tester of the clients, in Chromium.

**Symptom.** One tab showed a balance of 80.00. A second tab created an invoice, and its write erased that evidence.

**Cause.** Web Locks exist only in secure contexts, and without them the store took no lock.

**Fix.** Without Web Locks, the owner keeps a connection to an empty database, and opening the store upgrades that database. The browser blocks the upgrade while the owner lives,
and closes the connection with its tab.

**Test.** `store.test.ts`, on `fake-indexeddb`.

**Cost.** A third tab is refused after 5 s instead of at once, since its request waits behind the blocked one.
