# An imported object without a usable date was dated 1970

Suspected by an independent model-run test of fbce5825, without a script, and reproduced in the simulation.

- **Symptom.** Its `Last-Modified` was the first second of 1970, so any lifecycle rule would have expired it at once.
- **Cause.** A time before that second was raised to it.
- **Fix.** The listing's date replaces an unusable `Last-Modified`. Without either, the object gets the time of its copy.
- **Cost.** None.
- **Test.** `TestListingSuppliesMissingDate` in `internal/control/s3import`. `TestImportedObjectWithoutDateIsNew` in the simulation.
