# Nodes fetch the topology

Replacing one server of a nine-server network took 24 file copies to 8 hosts, and then restarts of its peers so that their redirects named the new host. Until the last copy of
`revoked.json`, the old host was not cut off. Wallets already fetched a signed topology, so nodes now do too.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where revocations go | A further field in the signed topology's JSON: one signature and one revision, and released wallets ignore it | A second signed type, whose revision could disagree with the addresses |
| Where a node keeps it | Its data directory | Its `client.json`: the systemd unit mounts that directory read-only |
| How it spreads | The command posts it to every node. Each second a node compares revisions with one random peer, and at its start with its quorum | Only from the new machine: peers refuse an added node's certificate until they know its name. A broadcast at each adoption: a lagging node would get one copy from every peer |
| What it changes | Addresses, gateways, spare watchtowers and revocations | Zones and their watchtowers. A drain is safe only in its order of restarts, and a node that restarted by itself would have taken the new assignment out of turn |

The idle cost is one message of 10 bytes a second from each node.

An immediate revocation would cut off a moved leader with payments in flight, where the old procedure stopped it first. So the command posts to the moved nodes before the others,
and a node that finds its own certificate revoked hands over as on SIGTERM.

`TopologyGossipTest` runs 50 seeds with loss, partitions, power losses, wiped disks, forgeries and replays. The gossip is not in the main simulation, whose nodes have no addresses or certificates.
`MachineChangesIT` replaces a running server and a watchtower, and adds a gateway and a server, on real processes whose files it checks to be untouched.

A replica's directory held every generation of its zone's key, and a replaced one can still forge evidence for old heights. `replace` and `move-replica` now delete those that the ledger has replaced.

Left as it was: `add-zone` still installs `client.json` on every node, and a zone's new key and `support.json` are still copied.

Letting a restarted node take added zones from its fetched topology was considered by reading, and not built. The fetched file is in the data directory, so a node that later lost its disk would start with
too few zones and halt, where it now recovers by itself. `register-zone` also takes a watchtower's zone count as evidence that it has its new `watchtower.key`.
