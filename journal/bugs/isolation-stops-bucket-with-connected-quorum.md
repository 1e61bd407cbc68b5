# A network outage of 70 s stopped all buckets until a third node returned

- **Script:** `suspected/isolation-stops-bucket-with-connected-quorum`, from an independent test of fbce5825.
- **Symptom:** with one of three nodes down, the other two could not reach each other for 70 s. Both then restarted themselves, and served nothing.
- **Cause:** their heartbeat sessions expired after 60 s, so both took a new incarnation. R11 then needs all three sources.
- **Fix, cost, limit and tests:** those of [the retry storm](retry-storm-restarts-survivors.md). An outage of up to an hour now restarts no node. In the script, a read succeeds 0.9 s after it.
