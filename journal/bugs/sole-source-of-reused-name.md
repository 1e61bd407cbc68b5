# The last copy of a bucket whose name was reused cannot be recovered

Found by a review of the [fix of lost names](forced-system-recovery-forks.md).

**How it showed.** A forced recovery of `_system` lost a bucket's name, its three nodes were drained, and the name was created again. One of them then returned with the objects.

**Cause.** The new name is a change of the bucket's config, which needs a quorum, and `force-recover` finds a bucket only by its name.

**Fix.** If no bucket has the name, `bucket show` and `force-recover` look for a superseded bucket that is to get it. Its source logs the command. The forced config
has a quorum, and the usual renaming follows. No rule of the protocol changes.

**Test.** `TestSoleSourceOfBucketWhoseNameWasTakenCanBeRecovered`.
