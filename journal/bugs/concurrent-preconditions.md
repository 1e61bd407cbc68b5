# Concurrent commands passed each other's checks

Found by independent model-run tests of the operator's commands.

**How it showed.** Two concurrent `key revoke` commands revoked the last two admin keys. Two concurrent drains left too few nodes for
the system bucket, and one of them never ended.

**Cause.** Each command checked the whole table, and then wrote conditionally on its own record alone.

**Fix.** `Table.CheckSerially` runs the check inside a conditional write of one shared record, which names the record that is about to
change. The next check first rewrites that record, so the earlier change is either visible or fails and checks again. Completing the
earlier change instead would apply an abandoned revocation at any later time.

**Cost.** Up to two more conditional writes for the revocation of an admin key and for the start of a drain.

**Tests.** `TestConcurrentRevocationsLeaveOneAdminKey`, `TestConcurrentDrainsLeaveEnoughNodes`.
