# Standbys that catch up together stop their whole cluster

Found by an independent model-run test of fbce5825: `limits/standbys-catching-up-stop-cluster`. When 100 standbys each had 1,100 small objects to copy, nodes took 2 GB, restarted themselves, and failed reads of other buckets for 90 s.

**Cause.** Each worker ran up to 1,024 copies. The node's budgets weighed only bodies, so small objects passed them. Each worker also had its own connections.

**Fix.** Keys, archive rows, chunks and writes take units of [the budgets of a node](../designs/job-budgets.md) before their goroutines start, also in a promotion's verification. The standbys with one access key share eight pools of connections. On two cores for both clusters, the script copied everything in 26 s, with no failed read and a peak of 465 MB.

**Cost.** See the design for the speed of a lone standby.

**Tests.** `TestStandbysOfOneNodeShareItsKeySlots`, `TestOnlyStandbysWithOneCredentialSharePools`.
