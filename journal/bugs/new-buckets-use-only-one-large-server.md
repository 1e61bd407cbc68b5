# Every new bucket had all copies on one large server

Script: `maintenance/new-buckets-use-only-one-large-server`. An independent test of `fbce5825` found it.

**Cause.** From 32 nodes in a zone, `SelectDataNodes` reserves the sources of the system bucket. It counted disks, so it could reserve three of four hosts.

**Fix.** A node is reserved only if its host has another data node, or its zone keeps four other hosts.

Test: `TestDedicatedSourcesTakeNoHostThatTheCopiesNeed`.
