# A test counted concurrent hedges as successive redirects

**Found by** CI on a busy machine.

**How it showed.** `TestStaleClientsOfManyPartitions` failed once with 3 redirects; its limit is 2.

**Cause.** The failed run kept no trace, but a stall reproduces it. A read hedges to the second source after 3 ms and to the third after
about 16 ms, and each answers with one redirect. With the sources paused for 300 ms, 17 of 22 reads counted 3, and 16 of 22 at 2fac5f8.

**Fix.** The redirects of the first attempt and of its hedges count as one. Every other redirect counts, and the limit remains 2.
