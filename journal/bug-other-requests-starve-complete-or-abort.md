# Other requests on an upload can starve its Complete or Abort

Found by an independent model-run test of the [fix for running parts](bug-abort-fails-beside-running-parts.md), which caused the first case. A review found the second.
Open. No release has it. Nothing is lost, and the upload stays open.

**Symptom.** Without a fault, while three clients repeat a Complete whose `If-Match` fails, 5 to 12 of 80 other Aborts and Completes of that upload get 503.
A Complete that needs more than 3 s to reach its decision also fails beside a continuous stream of parts. Only a unit test has shown that.

**Cause.** Settling a record replaces the unsettled version on which another call proposes, so that call starts again, up to four times.
`settleAfterRefusal` does so at once, although other calls may share its version. `settleUpload` does so after `proposalTimeout`, although the Complete still runs.

**Fix.** None has been tried.

**Tests.** `settle_starvation_test.go` in `internal/multipart` shows both cases as expected failures.
