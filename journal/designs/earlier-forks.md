# Forks that an earlier build has left

**Problem.** Disk formats 1 and 2 could fork a history in two ways, and the upgrade then merged the sides silently.

## A log with two histories

A backup that is copied over a directory which has continued differently leaves valid frames of both, and [one keyspace for two buckets](../bugs/restore-over-directory-mixes-buckets.md).

| option | result |
|---|---|
| Count every unmarked directory of those formats as lost | An upgrade with a reboot would lose all three copies of every bucket. |
| Drop the frames after the first contradiction | Discards one side, and nothing shows which one the operator meant to keep. |
| Refuse to open, before the first write | Chosen. The peers hold the data, and both sides stay on the disk. |

The first start reads every frame's metadata. It refuses a sequence that falls, and a keyspace with two sources. Neither check suffices alone: the first misses a
directory that has written more rows than the backup, and the second one whose histories created no source. Two histories that pass both give each row to its own source.

An index of another history is not a side to keep, since the log is the truth. Without salts it shows as a checkpoint inside a frame, or with another sequence. It is rebuilt, and the disk is lost.

## A directory record with two histories

After a forced recovery of the system bucket, the survivor counted the versions of a record again from the one that it held. The write-back let the higher count win,
and two values with one count stayed different on different nodes.

A version has no lineage, but a descendant never has an earlier time. So an equal version, or a higher one with an earlier time, shows a fork.
Merely refusing the write-back was rejected: the node's copy would hold a version that no feed replaces. The surviving value is written again in the new epoch instead,
since the cluster has been running on it. The other is stored under `forked/`, and both are logged.

A lost value with a lower version cannot be told from a copy that lags. It is also the earlier one, and the old release's feed has replaced it.
Access keys cannot fork, because their only change is the revocation.

**Tests.** `legacy_history_test.go` in `internal/storage`, and `forked_record_test.go` in `internal/testing/simulation`.
