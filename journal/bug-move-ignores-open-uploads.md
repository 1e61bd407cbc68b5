# A move does not count open multipart uploads

Found by an independent model-run test of full disks. Open.

**How it showed.** A bucket with 150 MB of uploaded parts was moved to a disk of 128 MiB. The move started, and filled that disk.

**Cause.** A source's totals leave out hidden entries and chunks, and `EstimateDiskBytes` uses those totals.

**Test.** `TestMoveCountsPartsOfOpenUploads`, an expected failure.
