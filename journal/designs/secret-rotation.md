# Rotating the cluster secret

**Problem.** The secret keys the CA, the peers' proofs, write and chunk tokens, bucket IDs and signed revocations, so changing it needed a stop of all nodes and clients.

**Choice.** A node uses the first of two secrets and accepts both. Three rolling restarts move all nodes from one to the other. A server tells which
secret a peer proves by its priority tag, so the handshake keeps its messages.

**Rejected.** Signing the new CA with the old one would spare clients a step, but the CA that they pin has a path length of 0.

**Stored tokens.** The record of a decided multipart upload holds a token, which can outlast the rotation. Its MAC would then have blocked the upload. A
coordinator now accepts a token with an unknown MAC if the record holds exactly that write: only peers can write such a record.
