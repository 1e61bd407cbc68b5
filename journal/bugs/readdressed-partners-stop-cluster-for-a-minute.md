# Partners on new addresses stopped a cluster for a minute

- **Script:** `readdressed-partners-stop-cluster-for-a-minute`, from an independent test of the [heartbeat sessions](../designs/heartbeat-sessions.md). No release had the bug.
- **Symptom:** two of three nodes restarted on new IP addresses, and reads failed for 61 s. With fbce5825 they failed for 12 s.
- **Cause:** the third node sent its heartbeats to the previous addresses, which were silent, and could learn the new ones only after a proof. It waited 60 s for silent partners before it restarted.
- **Fix:** an opening from a partner counts as a refused connection until that partner answers, since both suggest that its process has ended.
- **Cost:** none. The rule only brings a restart forward, so it allows no further proof.
- **Test:** `TestOpeningsOfSilentPartnersEndWaitForProof`.
