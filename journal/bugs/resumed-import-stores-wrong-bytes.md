# A resumed download stored wrong bytes

Found by an independent model-run test of fbce5825, with the script `connectors/resumed-import-stores-wrong-bytes`.

- **Symptom.** A proxy ignored `Range` and sent a chunked body. The object repeated its start at the offset of the break.
- **Cause.** Neither the status, `Content-Range` nor the body's end was checked.
- **Fix.** A partial response must name exactly the requested range. A whole one is read from its start up to the offset. A byte after the object's size fails the copy.
- **Cost.** None.
- **Test.** `TestResumedBodyIsRightOrFails` in `internal/control/s3import`.
