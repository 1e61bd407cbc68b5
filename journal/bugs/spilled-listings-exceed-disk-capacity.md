# Responses to slow S3 clients exceeded the disk's capacity and had no age limit

- **Script:** `spilled-listings-exceed-disk-capacity`, from a review of the spilling of responses. No release has the bug.
- **Symptom:** 160 unread listings of 5 MB occupied 762 MiB on a node with a `disk_capacity` of 600 MiB. A slow client also kept a deleted body in its file for as long as it read.
- **Cause:** each file counted as one chunk of 1 MiB, whatever its size, and lasted as long as its download.
- **Fix:** a file counts once for each chunk of its size, which left 366 MiB. It is closed after 30 minutes, half of the shortest `erase_deadline`.
- **Cost:** a download from such a file fails if it takes longer. For the largest inline object that means under 150 bytes a second.
- **Tests:** `TestSpilledBodiesStayWithinSpareSpace`, `TestSlowClientKeepsSpilledBodyForLimitedTime`.
