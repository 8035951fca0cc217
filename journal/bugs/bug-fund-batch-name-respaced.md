# `operator fund` paid a batch again under a respaced name

**Found by** a model-run tester of the operator's tools.

**How it showed.** `--batch "a "` after `--batch a` deposited every row again. An empty name, as from an unset shell variable, was accepted, so the next such batch would be skipped.

**Cause.** The deposits' nonce is the hash of the name's bytes.

**Fix.** The deployment directory records each batch under its name's canonical form, and another spelling is refused. So is an empty name, unless it continues an interrupted run.

**Rejected.** Hashing the canonical name: an earlier release's batch with outer white space would be paid again.

**Test.** `OperatorCommandsIT.fundsManyChannelsOnceAndProvesTheirTotal`.

**Cost.** None. Earlier releases recorded no batch, so another spelling of one of their names is not recognized.
