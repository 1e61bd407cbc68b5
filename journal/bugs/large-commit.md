# The commit of a large object blocked all writes of its nodes

Found by an independent model-run test of the storage engine.

**How it showed.** An entry of 10,000 extents and 4.8 TiB stopped the writes of other buckets for 14 to 16 s.

**Cause.** The commit looked up every chunk under the append lock.

**Fix.** A blob's row counts its chunks, their bytes and the sum of their indexes, which prove it complete with one lookup of a chunk. Any
other blob is scanned once for each entry.

**Cost.** 8 bytes for each blob in the index. A blob that is incomplete, or was stored before format 3, still costs one lookup for each
chunk.

**Tests.** `chunk_check_test.go` in `internal/storage`.
