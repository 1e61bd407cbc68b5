# Go clients failed long after a stall of their own link

Fixed. An independent test of fbce5825 found it, with the script `overload/clients-fail-long-after-link-stall`.

**How it showed.** 2 app servers and 140 phones shared a link with twice the packet rate that their reads needed. After a stall of 500 ms, it stayed full for 12 to 15 s. No read was timely from 5 to 10 s after it, and about 1,000 failed. `net/http` recovered.

**Cause.** As in [the earlier report](clients-overload-their-own-link.md): late answers made the clients hedge, ping, look up and dial.

**Fix.** [Congestion control in the client](../designs/client-congestion-control.md), which also lists the costs. In three runs, no read failed, and all were timely in the judged seconds. With phones that share no process, 72 to 90% were timely after the first stall, and all after the others.

**Tests.** `TestReadsSucceedAfterAStallOfTheClientsSharedLink` and `TestClientsOfSeparateProcessesSucceedAfterAStallOfTheirLink` in `internal/access/dispatch`.
