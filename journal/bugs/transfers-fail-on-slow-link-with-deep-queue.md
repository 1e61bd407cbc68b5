# Transfers of 1 MB failed on a slow link with a deep queue

Fixed. An independent test of fbce5825 found it, with the script `applications/transfers-fail-on-slow-link-with-deep-queue`.

**How it showed.** One Go client put or got 1 MB on a link of 50 KB/s whose queue holds 2 s. Of 72 such transfers, 42 failed after 95 s, and the others took 55 s or more.

**Cause.** After the pacing had dropped the connections, the new handshake waited in the link's queue for longer than the hedge delay. The chunk then travelled on two or three connections, each too slowly for the limit of 30 s, and nothing ended the duplicates.

**Fix.** While a link carries one chunk at a time and an attempt is in transit, the operation starts no other, and closes the connections of those that are in transit too (`duplicate_transfers.go`). An attempt that has arrived and waits for its node stays: closing it would never let a slow disk finish. A longer dial timeout, which the report suggested, was not needed.

In three runs of the script, all 72 transfers ended after 23 to 26 s. The control with a queue of 200 ms had taken 23 s.

**Cost.** A duplicate may use the link for up to 100 ms, plus what it has put into the queue.

**Test.** `TestChunkCrossesASlowLinkWithADeepQueueOnce` in `internal/access/dispatch`. Without the fix, its upload takes 66 s.
