# The fault-free tail on one-core machines

**Problem.** On 18 one-core servers the main job had a median of 12 / 23 ms and a p99 of 64 / 109 ms, where a bare server has 5 and 13 ms.

## Questions for real machines
One machine cannot answer these, because the cost of a packet, of a wake-up and of the host's steal decide them.

1. Where does a request's time go, and what does each deliberate delay cost? Do cells make a fault cost more than in `3f307f1`?
2. The hosts' stalls dominate. Do earlier hedges, or routing around stalled machines, hide them? What do fewer fsyncs and wake-ups gain, and does poll moderation pay near saturation?
3. What does each resulting change gain by itself, and would asking two sources at once gain more?
