# Credentials for one prefix downloaded an object of another

Found by an independent test of fbce5825, with the script `suspected/temporary-credentials-read-blob-of-other-prefix`.

**How it showed.** A native client read an object's metadata. After that share was revoked, it requested the chunks with other credentials, under a key
of their prefix.

**Cause.** A chunk request is authorized by the key that it names, and a source does not know which keys refer to a blob.

**Fix.** Credentials with a prefix get each blob ID encrypted for the entry's key, under the parent's secret. So they never learn an ID that
works under another key, in a chunk request or in an entry that they write. See the [design](../designs/prefix-view.md).

**Cost.** One HMAC and one AES key schedule for each large object and chunk that such credentials read. It starts at cluster version 5.
An ID that was learned before that, or with an access key, can still be put into an entry by credentials that may upload.

**Test.** `TestTemporaryCredentialsReadBlobOnlyUnderItsKey`.
