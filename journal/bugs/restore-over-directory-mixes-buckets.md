# A backup that is copied over an earlier restore mixes buckets

Found by an independent model-run test of restores.

**How it showed.** One node was restored twice from one backup. A backup from between the two restores was then copied over its data directory.
Afterwards about 40 of 121 objects had the content of another bucket's, on all copies. A run with partial restores also panicked once in `Scan`, on a negative `ObjectCount`.

**Cause.** A source's keyspace is the feed sequence of its first row. A restore rolled that sequence back but kept the log's salt, so two histories gave one
keyspace to different sources, and the frames and indexes of both were valid in either. The start replayed both, and reads wrote the rows back to the peers (R4).
A tombstone of one source that replaces the row of another also makes the first one's `ObjectCount` too low.

**Fix.** Each start without proof stores a new salt for the frames from the end of the log on, before it resets the mark. Each salt therefore has one history,
and frames of another fail their header checksum. The index checkpoint holds the salt of its last frame. Segments or an index of another history make the disk lost,
and the rows that remain are of one history. `Scan` no longer derives a negative capacity from `ObjectCount`.
An identity without salt changes reads as before, so two histories that were both written by earlier builds needed [another check](../designs/earlier-forks.md).

**Tests.** `TestBackupOverAnotherHistoryMixesNoSources`, `TestSaltChangesSurviveCrashesAndCompaction`, `TestScanAcceptsNegativeObjectCount`.

**Cost.** Each start without proof writes the identity once more, and adds about 50 bytes to it.
Both releases refuse format 3. An earlier, unreleased build of that format opens the directory, takes the first salt change for the end of the log, and erases the rest.
