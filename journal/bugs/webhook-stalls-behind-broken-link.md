# A webhook stalls while its node cannot reach one partition, and no other node takes over

**Open.** An independent test found it. [`clients/webhook-stalls-behind-broken-link`](../../test/knownissues/testdata/clients/webhook-stalls-behind-broken-link/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: outage, without loss.
- Trigger: a bucket has two partitions on six nodes. The node that delivers its webhook loses its links to the second partition's sources. Both partitions serve, and the root's other two sources reach every node.
- Expected: one of those two delivers the events. Got: no event of the second partition in the 45 s tested. It arrives after the links return.
- Repeated: 3 of 3. Control (the same links of another source of the root): passes.
- Cause: a node reports every worker that it has started, whether or not that advances (`internal/control/assignment/scheduler.go:74`), and the others stand by for it (`:127`). Standbys and imports use the same scheduler; they were not run.
- Fix: omit from the report a worker whose rounds have failed for `takeoverTimeout`. Two workers only repeat events.
