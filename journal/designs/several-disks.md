# Several disks on one server

**Problem.** A server with a dozen disks needed a dozen config files and units, and placement did not know that those nodes fail together.

| Option | Why not |
|---|---|
| One store over several directories | The log is shared by all sources, so one dead disk would lose all of them. |
| One node for each disk, in one process | A node exits after a failed fsync and can block forever on a hung disk. The memory limit and the descriptor budget belong to the process. |
| One node for each disk, each in a child process | chosen. It costs each disk its own cache, memory headroom and ports. |

These were reasoned, not measured.

**The host** is the host part of a node's address, which every config lists already. A field of its own would have changed the configs that
clients decode. Two addresses of one machine count as two hosts.
