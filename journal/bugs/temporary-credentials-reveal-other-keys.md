# Temporary credentials received other users' keys as split points

Found by an independent test of fbce5825, with the script `suspected/temporary-credentials-reveal-other-keys`.

**How it showed.** The memory of a native client held the two bounds of its partition, which were keys of other users.

**Cause.** Every grant got whole configs. A listing also returned its partition's end, and lookups of any routing key found every bound.

**Fix.** Each config in a reply is clipped to the prefix, and so is a listing's end. Routing keys and positions beyond the prefix are clamped
before they select a partition. See the [design](../designs/prefix-view.md).

**Cost.** A copy of the config for each reply that has one. A forwarder decodes the listings of such credentials.

**Test.** `TestTemporaryCredentialsLearnNoForeignSplitPoint`.
