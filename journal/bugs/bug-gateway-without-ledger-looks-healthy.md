# `nereid status` was healthy while a gateway could not reach the ledger

Found by a model-run tester of the operator's tools.

**Symptom.** With the route between the only gateway and the ledger cut, `wallet exit` failed, and `status` succeeded without a warning.

**Cause.** A gateway asked the ledger only while it heard no leader.

**Fix.** Its `GET /v1/status` asks the ledger, and has `ledger_silent` without an answer in 500 ms. If that lasts although the ledger itself answers, the gateway is `disconnected`.
`/v1/ready` still passes, as with one missing leader: a ledger outage would otherwise take every gateway, and so every payment, off the load balancer.

**Test.** `ConnectivityHealthTest.gatewayThatMissesTheLedgerFailsStatusAndStaysReadyForPayments`.

**Cost.** That route takes 500 ms while the ledger is silent, and `nereid status` about 15 s for such a gateway. A request once a second was tried first, but an idle gateway must send none.
