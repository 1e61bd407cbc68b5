# A paced put failed if its key was written during its transit

Found by an independent model-run test of the Go client on slow links.

**How it showed.** At 60 KB/s, a put of 250,000 bytes failed as unavailable after 6.5 s if another client wrote its key once meanwhile.

**Cause.** Pacing extended only the deadline of the put's own request. The put lost its R7 instance, and requested the next token with the expired deadline of the write.

**Fix.** A write adopts the extended deadline of its put, during its first 90 s. That also covers the wait of a chunked entry for a write limit.

**Cost.** None.

**Test.** `TestPacedPutTakesNewTokenAfterConflict`.
