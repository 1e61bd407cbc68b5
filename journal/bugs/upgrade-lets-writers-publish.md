# An upgrade let any writer publish objects of a private bucket

Found by an independent test of fbce5825, with the script `suspected/upgrade-lets-writers-publish`.

**How it showed.** After the upgrade from 3f307f1, `x-amz-acl: public-read` of a key with the write right took effect, even in a bucket that was
created with `BucketOwnerEnforced`.

**Cause.** That release stored no ownership, and the zero value of the new field turned object ACLs on for every writer.

**Fix.** Publishing is `ActionPublish`, over both protocols. It needs the admin right, unless the admin has set `BucketOwnerPreferred` or
`ObjectWriter`. Existing ACLs still apply. An upload is checked again under the state that its token brings, and a
multipart upload at its completion.
The [design](../designs/object-ownership.md) has the options.

**Cost.** Writers that publish need their bucket's ownership set, even if it was set on fbce5825, which did not store those two values.

**Test.** `TestOwnershipDecidesWhetherWriterPublishes`, `TestWriteRightPublishesOnlyByOwnershipAndNeverRestores`.
