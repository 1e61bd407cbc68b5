# The status called a bucket of suspended sources degraded

Found by an independent model-run test of the operator's tools.

**How it showed.** Two sources restarted while the third and the system bucket were down. Every request got 503, but the status said `degraded` and advised a move, which failed.

**Cause.** The health counted a source as a voter from its config and incarnation alone. A restarted source is suspended until it has ruled out a forced recovery (R11).

**Fix.** Reports carry the suspension, and the health counts only sources that serve. The advice is `node confirm-disk`. `force-recover` still counts suspended sources, and so refuses.

**Test.** `TestStatusReportsSuspendedSourcesAsWaiting`.
