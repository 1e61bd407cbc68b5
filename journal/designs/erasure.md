# Erasure with a deadline

## Problem

Compaction ignored a segment that was at least half live, so a deleted clip's bytes could stay on a disk for good. `TestDeadBodyLeavesTheDiskByTheDeadline` shows that when its rule is removed.

## Options

Only the chosen option was built. The others were rejected by argument.

| option | result |
|---|---|
| A pass every third of the deadline over each segment with garbage | Every segment has dead metadata, since a commit replaces an accepted value. That rewrites the whole disk every 10 days, and needs a durable cursor. |
| Punching holes in place of large bodies | It would spare the copy. It depends on the filesystem, misses small bodies, and changes the stamp by which a start detects a restored file. Not measured. |
| **Each segment records when a body in it first died** | A segment without deletes is never rewritten, and any other at most every 20 days. The oldest such time is the metric, and a restart loses nothing. |

A value that is committed in a later segment than it was accepted in leaves a dead copy of a live body. That counts too: nothing could find the copy when the object is deleted.

## The row of a deleted version

The delete of a version writes the head, and then the row's tombstone. If its coordinator failed between the two, the row kept its bytes until the key's next write, and no metric showed them.

| option | result |
|---|---|
| A sweep of all archive rows | Not built. It scans every versioned bucket for a rare event, and adds its period to the deadline. |
| **Each source stores the tombstone in the transaction of the head** | The tombstone is a function of the head, so all sources agree. `TestRemovedVersionLeavesEveryCopyWithoutLaterWrite` fails without it. |

The row of a version that a put from before versioning replaces has [a rule of its own](../bugs/replaced-null-row-stays.md).
