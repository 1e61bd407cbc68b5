# A power cut can lose a new cluster file

**Fixed.** An independent review of fbce5825 found it in the code. `strace` of `key create --output` showed an fsync of the file
and a rename, and no fsync of the directory.

**Cause.** The library that replaces the file does not sync its directory.

**Fix.** `Save` syncs every directory above the file, since the command may have created them.

**Cost.** One fsync for each of those directories.

**Test.** `TestSaveSyncsDirectoriesAfterRename`.
