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
