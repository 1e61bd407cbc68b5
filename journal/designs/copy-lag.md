# Detecting a copy that lags

## Problem

Health counted voters only. With a 128 MiB tmpfs under one source and 150 uploads of 1.2 MB, commit `c646be4` showed `ok`
while that copy held 82 objects, and it accepted a move of the 172 MiB bucket to a disk of 100 MiB.

## Options

Only the last was built.

| Signal | Why not |
|---|---|
| The disk is nearly full | Misses every other cause, and moves idle buckets that lack nothing. |
| Object counts or fingerprints differ between reports | They always differ under writes, and counts miss overwrites. |
| The distance between a cursor and the peer's head | Under load a cursor trails although coordinators have sent the copy every write. A rate-free threshold does not exist. |
| The age of the oldest announcement that the copy has not caught up with | Chosen. |

Three rules avoid false alarms. Catching up with either peer settles earlier announcements of both, because every
acknowledged write is on two copies. A feed page of which the copy lacked nothing restarts the age. After a failed pull
the copy syncs from the other voter, or the last announcement of a dead peer would stay open.

A copy that receives no announcements cannot know that it lags, so senders report the peers that they cannot reach.

Moves cannot cycle: a destination must stay below 85% of its capacity, and a copy that gains on the head is left alone.

## Result

In the same scenario the bucket was degraded at the first check, 4 s after the last upload, and the copy was replaced 29 s after it.
