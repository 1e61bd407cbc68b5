# Commands that took effect failed without `outcome unknown`

Script: `applications/failed-admin-command-took-effect`. Found by an independent model-run test of fbce5825.

**How it showed.** After a lost reply, `cluster limits`, `key revoke` and `webhook set` exited 1 with "request was not sent", and `webhook remove` with "not found". All had taken effect.

**Cause.** Each method of the admin client decided by itself whether earlier attempts matter. Most reported only the last attempt. Moves, splits and aborts also trusted the refusal of a later attempt.

**Fix.** `executeOperation` reports an unknown outcome for every failed change of which an attempt may have run. An operation is a change unless it is listed as read-only; the audit log uses the same list. That covers drain, `node remove`, `confirm-disk`, rebalance, finalize, import, replicate, promote and detach. A repeated removal of a webhook that finds none succeeds.

**Cost.** A real refusal that follows a lost reply is reported as unknown too, with its text.

**Tests.** `internal/access/adminapi/outcome_test.go`.
