# With many buckets, a receiver that takes 2 s gets no further events

Found by an independent model-run test of fbce5825: `limits/slow-receiver-stops-webhook-delivery`. With 6,000 buckets and a receiver that takes 2 s, the nodes closed every request before its answer, and delivery ended.

**Cause.** The timeout of 15 s included the wait for one of a host's 64 connections. Once that queue was 13 s long, every request failed, and its retry kept the queue that long.

**Fix.** A request first takes a unit of one of [the budgets of a node](../designs/job-budgets.md), in turn with the other subscriptions, and its timeout starts then. That wait can take minutes, so the URL is looked up again after it. The script now delivers 96 requests a second, and closes none.

**Cost.** The limit of 64 requests for each host now also holds with HTTP/2. All hosts and imports share the node's 128 or 512 requests.

**Tests.** `TestTimeoutStartsAfterWaitForConnection`, `TestURLThatIsReplacedDuringWaitReceivesNothing`.
