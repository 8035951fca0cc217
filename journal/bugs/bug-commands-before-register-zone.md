# Commands crashed between `add-zone` and `register-zone`

Found by a model-run tester of the operator's tools.

**Symptom.** `rebuild --server`, `rotate-key` and `declare-lost` ended in an `IndexOutOfBoundsException`. `top-up-bond` passed its dry run, moved the amount to the operator's account, and then failed.

**Cause.** They indexed the ledger's head with the topology's zones. `register-zone` also ignored a sealed zone's replica, whose old `client.json` would halt a server of other zones.

**Fix.** A command for several zones skips an unregistered one, and a command for that zone alone refuses before any change. A revocation writes the zone a new first key, since the thief
holds the old one. `register-zone` checks each replica of a process that runs an unsealed zone.

**Test.** `AddZoneIT` and `ZoneRegistrationTest`.

**Cost.** None.
