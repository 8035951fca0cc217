# A gateway with an expired `public.crt` looked healthy

Found by a model-run tester of the operator's tools.

**Symptom.** No wallet could pay, but `status` succeeded and `/v1/ready` kept the gateway in the load balancer.

**Cause.** `certificate_expired` checked only `tls.crt`. The public certificate's expiry went to a gauge alone.

**Fix.** The check covers both files.

**Test.** `GatewayIT.isNotReadyWhileItsPublicCertificateIsExpired`.

**Cost.** None.
