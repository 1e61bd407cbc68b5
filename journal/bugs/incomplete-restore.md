# A restored directory with missing data counted as intact

Found by an independent model-run test of the storage engine.

**How it showed.** A backup extracted over the data directory shortened one segment, and restoring three nodes in turn lost 32 of 100
objects. A backup of a running node lacked one segment and had another too many, and 10 objects stayed absent. A node that had lost a
segment ended its recovery with damaged chunks.

**Cause.** `Open` checked only that indexed segments existed, and only counted the absent ones. A repair was dropped if its source was not
installed yet, and a sync passed damaged rows, which count in the fingerprint.

**Fix.** The log records which segments remain at each deletion, and `Open` compares each segment's length with the index. A surplus segment
is deleted, because a rebuild could resurrect its rows. The repairer lists the damage every 5 s, in pages, so none is beyond its reach. A
sync for a recovery or a move ends by fetching the rows that the source holds damaged.

**Cost.** A disk that contradicts its mark reads its peers' feeds from the start.
One `stat` for each segment at start-up, and a record of about one byte for each segment at each deletion.

**Tests.** `restore_test.go` in `internal/storage`, and `TestRecoveryDoesNotEndWithRepairableDamage`.
