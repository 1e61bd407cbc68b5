# A version that a forced promotion had lost appeared after a later handover

**Fixed.** An independent test of [the earlier fix](lost-versions-return-after-forced-promotion.md) found it, with the script
`lost-version-returns-after-failback`. A forced standby was replicated to another cluster and handed over. There the key's next put
made the lost version noncurrent and readable.

**Cause.** A standby also copies the archive rows that no head admits. Every handover set `Site.IsCompleteCopy`, so no put removed them.

**Fix.** The origin reports whether a forced promotion or a forced recovery of its root may have left such rows, and the handover
sets the flag only if none has. An origin of fbce5825 reports nothing, which counts as incomplete.

**What remains.** The reply does not show a forced recovery of a partition other than the root. That is known from the code only.

**Cost.** With versioning, the successors of such an origin also take a scan for the first version of each key.

**Test.** `TestHandoverKeepsLostVersionOfOriginLost`.
