# Versions have no order across a bucket's re-creation

Found by an independent model-run test of the Go client. Kept as a cost of ordered writes.

**Symptom.** `Version.String` of a write sorted before that of the same key in the deleted bucket, in 19 of 38 re-creations. At 2fac5f8 that happened only to conditional creations.

**Cause.** A version now counts a key's writes from a base with the bucket's random ID, so that an abandoned write cannot overwrite a later one. It held a timestamp before.

**Decision.** The order holds within one bucket. The client's documentation says so, and the changelog has the upgrade step. Another base would change the R7 instance of
values that sources have already accepted. Prefixing the string with the bucket's first config version is untried, and would reorder strings that programs have stored.
