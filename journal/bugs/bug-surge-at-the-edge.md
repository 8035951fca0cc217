# A surge of wallets lowers the goodput, and delays admitted payments

**Open.** **Found by** `bench --surge-rate`, and by a model of the gateway's loop.

**Symptom.** At about three times the gateways' capacity, the goodput is at most 78 to 87% of it, against a target of 90%. The admitted payments' p99 is 3.5 to 5 times the usual one, against 2.

**Causes.** Each refusal takes the loop's time, and a refused visit tries twice. A payment waits for several of a full loop's iterations. If most of a visit's cost follows its handshake, admission also oscillates.
[The measurements](../gateway-overload.md#a-surge-against-a-measured-capacity) have the options.

**Tests.** Two cases of `SurgeModelTest` are expected to fail.
