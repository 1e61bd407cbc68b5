# A move did not count open multipart uploads

Found by an independent model-run test of full disks.

**How it showed.** A bucket with 150 MB of uploaded parts was moved to a disk of 128 MiB. The move started, and filled that disk.

**Cause.** A source's totals leave out hidden entries and chunks, and `EstimateDiskBytes` used those totals.

**Fix.** A source also totals its parts. Every check for room adds them and the unreferenced chunks, which a move copies too.
The size limit for splits still counts objects only.

**Cost.** After many overwrites or deletes, a move needs room for the old chunks until they expire. The total is a new last word of a
source's index row, so parts that were stored before it existed count only after a rebuild of the index.

**Tests.** `TestMoveCountsPartsOfOpenUploads` and `TestPartBytes`.
