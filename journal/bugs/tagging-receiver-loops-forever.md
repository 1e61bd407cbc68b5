# A receiver that tagged each upload got `ObjectCreated` events without end

Found by an independent model-run test of fbce5825: `compatibility/tagging-receiver-loops-forever`. One upload caused 50 events with rising sequencers. The delete or expiry of a noncurrent version announced a put too, and the age of a retagged object counted as lag.

**Cause.** The sequencer was the version of the head, which every such write replaces.

**Fix.** A head that leaves the current version in place stores `CurrentSince`, the version of the head that made it current, and that is the sequencer. The version's ID would not do, because it falls when an older version is promoted. A worker also skips such a change if it has delivered the version among its last 4,096 to 8,192 events, which ends the loop of a receiver that ignores sequencers.

**What remains.** The feed keeps only a key's last write, so a worker cannot tell new tags on an old object from a new object that was tagged at once. It posts the old record again, and does so for an object that is older than the rules too. Deciding by the object's time would lose events under clock skew.

**Cost.** Up to 56 bytes in such a head, 4 to 28 in each change, and up to 8,192 hashes for each worker. An earlier release drops the field, which gives the former, higher sequencer and loses no event. So it needs no cluster version.

**Tests.** `TestChangeNamesTheWriteThatMadeItsVersionCurrent`, `TestOnlyRepetitionOfDeliveredVersionIsSkipped`, `TestAgeOfRetaggedObjectIsNoLag`, `TestWebhookEvents`.
