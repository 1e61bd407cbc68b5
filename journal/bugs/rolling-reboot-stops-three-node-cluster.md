# A rolling reboot stopped a cluster of three

- **Script:** `maintenance/rolling-reboot-stops-three-node-cluster`, from an independent test of fbce5825.
- **Symptom:** A returned from a reboot, `safe-to-stop` passed, and B was stopped. C restarted itself, and every bucket waited for B.
- **Cause:** C's session with A had ended with the reboot. A new one needed C's own dial and then a proof through B, and neither readiness nor `safe-to-stop` waited for that.
- **Fix:** A's opening offers C the reverse session, which C trusts after the proof for that opening. Without any session, a ping over an open peer connection is a proof. [The design](../designs/heartbeat-sessions.md#restarts-of-healthy-nodes) has the argument for safety.
- **Cost:** one or two heartbeats for each replaced session. A node of fbce5825 adopts no offer, so it keeps the bug until it is upgraded.
- **Tests:** `TestOfferedSessionOutlastsStopOfOtherPartners`, `TestRolledBackNodeAdoptsNoOfferedSession`, `TestOfferInvalidatesReplacedSessionAndIsAdoptedOnce`.
