# A power cut destroyed a cluster that had just been moved to new disks

Script: `protocol/copied-directories-are-not-synced`. An independent test of `fbce5825` found it.

After the documented move with `cp -a`, all nodes voted and acknowledged writes while their older segments were only in the page cache. A power cut left those empty on every disk.

**Cause.** A start synced only the newest segment. It verified the other copied ones from the page cache, and took them for durable.

**Fix.** `syncCopiedFiles` syncs every file of the log and the index, and their directories, if a stamp shows that another program has written the directory. It precedes the renewal of the stamps, so a crash repeats it.

| Option | Result |
|---|---|
| `syncfs` at every start | Not built. It also waits for the dirty pages of every other program on the filesystem. |
| `fsync` of every file at every start | Not built. Each can flush the device's cache, and a large node has tens of thousands. |
| `fsync` of every file after a copy (chosen) | An ordinary start pays one more `stat` for each segment. |

Test: `TestStartSyncsEveryFileOfCopiedDirectory`.
