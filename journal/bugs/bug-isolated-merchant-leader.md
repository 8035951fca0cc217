# A merchant leader without the network was never replaced

**Found by.** A model-run tester of the merchant server.

**Symptom.** A leader that reached PostgreSQL but no gateway still led after 90 s. `/healthz` was 200 then, and whenever a failure stopped all
credits.

**Cause.** The heartbeat and the health check needed only the database.

**Fix.** Every server samples its zone. The heartbeat says whether the leader has had no answer for 5 s, and a standby with 3 s of answers then takes
over. `/healthz` fails without the zone, without a lasting lease, and while credits wait and the cursor stands still.

**Rejected on paper.** A leader that resigns: in an outage of the zone, terms would restart every few seconds and repeat webhooks.

**Test.** `MerchantFaultsIT.standbyReplacesALeaderThatIsCutOffFromTheZone` and `healthCheckFailsWhileCreditsAreNotRecorded`.

**Cost.** In an outage of the zone, all servers fail the health check. A leader whose wallet disk hangs fails it too, but keeps the lease.
