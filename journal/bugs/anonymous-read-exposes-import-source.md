# An anonymous read returned private objects of an import's source

Found by an independent model-run test of fbce5825, with the script `connectors/anonymous-read-exposes-import-source`.

- **Symptom.** Under a policy for `public/*`, a GET of `public/../../billing/invoices` returned and stored an object of another bucket of SeaweedFS.
- **Cause.** The right was checked on the literal key. The store resolved the path, and a successful HEAD counted as proof of the key.
- **Fix.** A fetch needs a listing that names the key exactly, and the HEAD must have the listed size and ETag. A key with an empty, `.` or `..` segment also needs that segment in the listing of its parent.
- **Cost.** One listing for each fetch by a client, and one more for a key with such a segment.
- **Test.** `TestFindObjectNeedsExactKey` and `TestDescribedObjectMustBeListedObject` in `internal/control/s3import`.
