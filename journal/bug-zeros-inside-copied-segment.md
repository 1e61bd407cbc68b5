# A restored index covered frames that were zeros in the copied log

Found by an independent model-run test of backup and restore.

**How it showed.** Three running nodes were backed up, the log before the index, and restored one at a time. Each became healthy, and in
the end the objects written during the backup were damaged on all three copies.

**Cause.** The writer pads a segment with zeros, so a copy can have the full length and lack frames. The index had their rows, so the
recovery fetched nothing. The check of each segment's length finds zeros at the end, but not zeros that later frames follow.

**Fix.** A start that cannot prove its disk current verifies every body in the newest segment, through the index if a frame header is
missing. The recovery fetches the rows that this marks as damaged. The identity records the pending check, so a crash does not skip it.

**Cost.** A start after a reboot or a restore reads one segment, about 64 MiB at most, and writes the identity once more.

**Test.** `TestZerosInsideNewestSegmentAreDamageAtUnprovenStart`.
