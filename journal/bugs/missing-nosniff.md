# Objects were served without `nosniff`

Found by a review. A browser could guess the type of an upload in a public bucket, and run it as HTML or as a script, because no
response had `X-Content-Type-Options`. Every S3 response now has `nosniff`.

**Cost.** A browser refuses a script or a style sheet that was stored with another `Content-Type`.

**Test.** `TestObjectsAreServedWithNosniff` in `test/s3`.
