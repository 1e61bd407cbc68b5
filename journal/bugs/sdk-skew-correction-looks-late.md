# The AWS SDK for Go made its own timely requests look late

`TestNoRequestFailsDuringUpgradeRollbackAndFinalization` found it, after [the rule for signed dates](../designs/late-requests.md) was added. It failed 5 of 8 runs on a busy machine, with 503 for writes of busy keys that had taken milliseconds.

**Cause.** The SDK adds the difference between each response's `Date` and its own time to its next signed date. `Date` has whole seconds, and fasthttp renews it once a second, so a right clock signed dates that were up to 3 s old.

**Fix.** A response to an SDK has `Age: 0`, from which the SDK measures no skew, unless the signed date is off by 5 s or more.

| Option | Why not |
|---|---|
| A fresh `Date` | The truncation remains, nginx replaces the header, and the SDK compares it with the middle of a long upload. |
| No `Date` | HTTP requires it, and SDKs need it after `RequestTimeTooSkewed`. |
| Two more seconds of tolerance | Every client's abandoned requests would pass for that much longer. |

Test: `TestSDKWithRightClockMeasuresNoSkew`.
