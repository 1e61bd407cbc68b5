# The audit log omitted the denied commands of temporary credentials

Found by an independent test of fbce5825, with the script `rights/denied-commands-missing-from-audit-log`.

**How it showed.** `key create` and three other commands were denied without a record.

**Cause.** The multiplexer refused them before the admin service. The command line did not even send them, because its ping was refused first.

**Fix.** The admin service refuses and records them, with the parent key, and answers their ping. It also records a key's attempt at an
operation between nodes. S3 records now have the policy, the ownership, and an ACL from a form or a body.

**Cost.** None.

**Test.** `TestLogsHaveDenialsAndPoliciesButNoMisplacedSecret`.
