# A revocation was confirmed while a watchtower of dceecdca ignored it

Found by a model-run review of [revocations after a seal](bug-no-revocation-after-seal.md).

**Symptom.** During a rolling upgrade, two upgraded watchtowers confirmed a sealed zone's revocation, and the third served that delegate until its own upgrade.

**Cause.** dceecdca knows no such revocation, and nothing can make it refuse the read.

**Fix.** While a peer of that release sends heartbeats, a watchtower stores and replicates the revocation, but answers `unavailable`. One that is down cannot be told from an upgraded one,
so docs/upgrading.md says to start it only with the new release.

**Test.** `RevocationTest.sealedZoneConfirmsNoRevocationWhileAWatchtowerOfTheEarlierReleaseRuns`.

**Cost.** The owner gets a confirmation only after the upgrade of the zone's last running watchtower. dceecdca gave none at all.
