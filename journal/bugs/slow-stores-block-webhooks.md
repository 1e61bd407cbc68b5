# Slow stores blocked all webhooks and imports of a node

An independent test of the budgets of imports and webhooks found it on real processes. While imports from five stores received one byte per second, a healthy webhook got 0 of 6 events in 40 s, and all reads of a healthy import got 503. The build before the budgets passed.

**Cause.** Each remote may take four fifths of the free requests, and a download holds its request until it ends. Five remotes therefore held all 128.

**Fix.** A remote without a request in flight always gets one (`Limits.RemoteMinimum`).

**Cost.** A node can exceed its limit by one request for each webhook host, and by two for each source of imports.

**Test.** `TestRemoteMinimumAdmitsOneJobOfEachRemote`.
