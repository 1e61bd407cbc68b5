# After a bucket's re-creation, a receiver ignored its events

Found by an independent model-run test of fbce5825: `connectors/webhook-sequencer-falls-after-recreation`. In about half of the re-creations, every new sequencer was below the old ones.

**Cause.** The sequencer was the version alone, which starts from the bucket's random ID.

**Fix.** A bucket's config counts the re-creations of its name, from cluster version 5 on, and a standby inherits its origin's count. A count above 0 precedes the sequencer. Existing buckets keep their sequencers, so the values that receivers have stored stay valid, also across a rollback.

**Rejected.** The suggested `FirstVersion`, and `Settings.Generation`, can fall at a handover. Raising them in the standby to the origin's would break the bounds on which a forced recovery of the system bucket relies (R13). The creation time depends on clocks, and a standby's would hide its origin's events.

**What remains.** A standby that is created in a cluster below version 5 cannot store the count, and a forced recovery of the system bucket can lose it with the name.

**Cost.** One field in a config, and 16 more characters in the sequencers of a re-created bucket.

**Tests.** `TestSequencerRisesWithRecreationCount`, `TestStandbyKeepsRecreationCountOfOrigin`, `TestRecreationIsCountedOnlyAfterFinalization`, `TestWebhookEvents`.
