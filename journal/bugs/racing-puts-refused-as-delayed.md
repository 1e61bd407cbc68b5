# Racing plain PUTs were refused as delayed

Found by an independent model-run test of contended keys.

**Symptom.** 256 clients put 200 KB to one key through three nodes that shared one core. Some got 503, `the request has waited for more than 900ms`.
None did without that limit on cores, with 8 to 256 clients. In the simulation, 96 racing puts ended within 0.33 s with fsyncs of up to 20 ms, and within 1.8 s with up to 200 ms.

**Cause.** A write that has waited 0.9 s [must not replace a newer one](abandoned-write-behind-proxy.md). It may be acknowledged as overwritten, but only once the key is two
writes past its first token's base. The gateway refused it without waiting for that.

**Fix.** Before the refusal, a blind write probes its key for up to 1 s, and succeeds if R7 counts it as overwritten. Refusals in three runs of about 2,500 puts
fell from 35, 4 and 8 to none.

**Cost.** A refusal takes up to 1 s longer, and about ten quorum reads.

**What remains.** A write that slow still gets 503 if no further write follows. Its predecessor may be a later write of its own client, which it must not replace, or an
earlier, abandoned one, which must not replace it. Only synchronized clocks could tell them apart.

**Test.** `TestDelayedPutSucceedsOnlyOnceOverwritten` in `internal/testing/simulation`.
