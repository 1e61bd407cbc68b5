# Other requests on an upload can starve its Complete or Abort

Found by an independent model-run test of the [fix for running parts](abort-fails-beside-running-parts.md), which caused the first case. A review found the second.
Fixed, except for a Complete that needs over 30 s. No release has it. Nothing is lost, and the upload stays open.

**Symptom.** Without a fault, while three clients repeat a Complete whose `If-Match` fails, 5 to 12 of 80 other Aborts and Completes of that upload get 503.
A Complete that needs more than 3 s to reach its decision also fails beside a continuous stream of parts. Only a unit test has shown that.

**Cause.** Settling a record replaces the unsettled version on which another call proposes, so that call starts again, up to four times.
`settleAfterRefusal` does so at once, although other calls may share its version. `settleUpload` does so after `proposalTimeout`, although the Complete still runs.

**Fix.** A call that has passed its checks and lost its proposal to another open version stores a *reserved* record. That is an unsettled version, so the safety rule is unchanged.
A refused call settles only a version that it wrote, and no call rewrites a reserved one before it proposes. A part leaves it for twice the lost attempt's duration, from 3 to 30 s.

**Cost.** A restarted call may make one more conditional write. If it is then interrupted or finds no quorum, parts wait until its reservation has expired.

**Open.** A stream of parts still starves a Complete that needs over 30 s. A part cannot tell it from one that has crashed. A heartbeat has not been tried.

**Tests.** `settle_starvation_test.go` in `internal/s3/multipart` covers both cases, and shows the open one as an expected failure.
`upload_reservation_test.go` in `internal/testing/simulation` covers the parts that wait, and proposals that stay accepted on a reserved record.
