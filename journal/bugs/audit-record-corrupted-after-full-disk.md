# The first audit record after a full disk was not valid JSON

Found by an independent test of fbce5825, with the script `rights/audit-record-corrupted-after-full-disk`.

**How it showed.** The write that met the full disk left a part of its line, and the next record continued it.

**Cause.** `auditFile.Write` ignored the count of a partial write.

**Fix.** It truncates the partial line. A line feed before the next record would leave an invalid line, and would not cover a restart or another
node that shares the file.

**Cost.** None. A file with the append-only attribute refuses the truncation, and the node logs that.

**Test.** `TestAuditFileKeepsNoPartialLine`.
