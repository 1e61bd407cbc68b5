# A connected quorum serves no read for 5 s (open)

- **Script:** `suspected/reads-fail-with-connected-quorum`, from an independent test of fbce5825.
- **Symptom:** one of three nodes returns from isolation as another falls silent. The first read succeeds after about 5 s.
- **Cause:** the third node's only answering session was interrupted, so its proof waits until the silent partner has missed four heartbeats (R18). A rollback looks the same to it: the partner that could contradict it is behind a broken connection.
- **Why it is open:** the wait can only be shortened. One failed dial on a new connection would take about 1.5 s, but then two lost SYN packets would silence the partner that holds the evidence, where now two dials must fail. Closing the old connection for that dial would also discard the late replies that carry a session through overload. This was reasoned, not built.
- **Test:** `TestProofIsPromptWhenOnePartnerReturnsAsOthersFallSilent`, marked as a known bug.
