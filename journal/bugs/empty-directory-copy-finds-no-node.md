# A node without node records never found moved system sources

Found by repeating `TestNodesFindEachOtherAtNewAddresses`, in 1 of about 750 runs.

**How it showed.** A node lost power before it had copied the directory, and all nodes returned at each other's addresses without seeds. It never rejoined.

**Cause.** It asks the addresses of its node records for new ones, and had none.

**Fix.** It also asks the addresses in its config of the system bucket.

**Test.** `TestNodeWithoutNodeRecordsFindsMovedSystemSources`.
