# The console's server and bundle

**Problem.** The console must work from the release archive with only a JDK, stay usable with 148 nodes, and offer a faucet in development
that cannot exist in production.

| Option | Verdict |
| --- | --- |
| Every node serves the page, and the browser polls all nodes | Rejected without a trial. The browser would have to trust the private CA, each viewer would scrape 148 nodes, charts would start empty, and the faucet's key would be in a node. |
| A separate server that scrapes, and relays signed documents | Chosen. `nereid dev` embeds it and is the only caller that passes a key. |
| Maven downloads Node.js and builds the bundle | Rejected: every Java build would need the npm registry. |
| The bundle is committed, and a test rebuilds and compares it | Chosen. It is about 150 KB. The cost is that each SDK change needs a new bundle. |

The nodes' HTTP server allows every origin, which is right for an API without cookies. The console reuses that server, so CORS could not
protect the faucet. Each route checks `Origin` and `Host` instead.

## What was measured

On a shared 32-core machine with a load average above 100:

- Chromium verified a 6-zone audit in 9 ms, and a 48-zone one from the simulator in 48 ms (one reading each). The 48-zone pages were inspected
  with that audit and copies of six real zones' metrics; the server has scraped 22 real nodes, not 148.
- Two checkouts of one commit built identical bundles. The comparison caught its first stale bundle within minutes, after an SDK change.
- The first charts showed ten minutes, and the benchmark's funding spike flattened everything after it. They now start at two minutes.
- The histogram's bounds are coarse, so an interpolated p99 tends to sit just under 50, 100 or 250 ms. Use the benchmark's report for exact figures.

## One assessment, and payments that outlive a page

The page first judged health from gauges by its own rules, and showed a stalled ledger, a full disk and an expired certificate as green. It now
presents the assessment of `nereid status`, and adds only the warning about a certificate that will expire. An audit's age was measured against
the ledger's head, which also stops when the ledger does; it is now measured by the console's clock.

A payment's state lived in the component that started it, so a page change hid it, and a blank reference was renewed as soon as the receipt
came, which is faster than a double click. Ignoring clicks for a fixed time would only move that limit. The form is now emptied by a payment,
and `PaymentTracker` follows each payment outside the pages, starting from the wallet's stored list.
