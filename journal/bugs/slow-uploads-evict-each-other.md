# Slow uploads evict each other

Found by an independent model-run test of the Go client.

**Symptom.** 240 phones at 1 Mbit/s each uploaded 2 MiB to three nodes, and all failed. 100 phones all succeeded.

**Cause.** A chunk reserved its size of a 64 MiB budget before it arrived. While any request waited for the budget, the server closed
each holder after 2 s, but a chunk needed 8.4 s. The evicted clients retried and waited in turn, so no chunk completed.

**Fix.** The server closes only a holder that is silent for 2 s, or 2 s behind 32 KiB/s. A request waits for at most 10 s, so that an
admitted chunk has time for its transit. Chunks have a budget of their own.

**Cost.** A fast client's chunk waits behind slow ones, for up to 10 s per attempt.

**Test.** `TestUploadsOfMorePhonesThanTheReceiveBudgetHoldsSucceed` in `test/bulk`.
