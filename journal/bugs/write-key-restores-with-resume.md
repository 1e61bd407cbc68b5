# A key with the write right restored a bucket through `--resume`

Found by an independent test of fbce5825, with the script `rights/write-key-restores-with-resume`.

**How it showed.** `restore --resume` with any state version rolled the bucket back, and left no audit record.

**Cause.** Only `StartRestore` needed the admin right, and a resumed run skipped it.

**Fix.** Each `RestoreVersion` step needs the admin right. A resumed run also sends `StartRestore`, which is audited, and keeps its own ID.

**Cost.** One config version for each resumed run.

**Test.** `TestWriteRightPublishesOnlyByOwnershipAndNeverRestores`, `TestWriterCannotResumeRestore`.
