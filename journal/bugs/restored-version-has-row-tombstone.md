# A version that a forced recovery brings back can vanish at its key's next put

**Fixed.** The delete of a version, or a put that replaces a null version, writes a head and the tombstone of that version's archive row. A lagging source can get the tombstone without the head, as when it lacks
the head's chunks. If it becomes the survivor of a forced recovery, the removed version is current again. The next put with versioning archives it, but the tombstone is above every version of the row, so the version is gone.

A client had deleted or replaced that version before. But with a replaced null version, the bucket then has neither it nor its replacement. `TestNullVersionThatForcedRecoveryRestoresSurvivesNextPut` shows it.

| Option | Result |
|---|---|
| A source defers the tombstone of the version that its head holds | Not built. Its feed cursor would have to wait for the head. |
| A row's tombstone has the version of the head that removes it, so that a later epoch can overwrite it | Not built. It changes how rows are ordered on sources and standbys. |
| **The version gets a new ID before it is archived** | Chosen. It also helps buckets that have been recovered already, and the ID of a null version is not visible. Any other version had been deleted by its ID. |

The fix costs one read before a version from an earlier epoch is archived, and one write if its row is a tombstone. A put that is
conditional on the Go client's `Version` fails once after that write.
