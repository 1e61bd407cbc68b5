# Slow uploads evict each other

Found by an independent model-run test of the Go client. Open.

**Symptom.** 240 phones at 1 Mbit/s each uploaded 2 MiB to three nodes, and all failed. 100 phones all succeeded.

**Cause.** A chunk reserves its size of a 64 MiB budget before it arrives. While any request waits for the budget, the server closes
each holder after 2 s, but a chunk needs 8.4 s. The evicted clients retry and wait in turn, so no chunk completes.

**Test.** `TestUploadsOfMorePhonesThanTheReceiveBudgetHoldsSucceed` in `test/bulk`.
