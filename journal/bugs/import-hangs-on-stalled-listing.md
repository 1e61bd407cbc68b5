# An import hung on a stalled listing

Found by an independent model-run test of fbce5825, with the script `compatibility/import-hangs-on-stalled-listing`.

- **Symptom.** The state stayed `running` without an error.
- **Cause.** Only the bodies of objects had an idle timer.
- **Fix.** The transport of package `outbound` times every read of every body, and the dial.
- **Cost.** One timer for each read.
- **Test.** `TestOnlySilentServerFailsBody` in `internal/transport/outbound`.
