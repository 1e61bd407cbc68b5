# PutBucketVersioning ignores `ExcludedPrefixes`

**Fixed.** An independent test of fbce5825 saw it, without a script. The request of `mc version enable --excluded-prefixes` got
200, and enabled versioning for all keys.

**Cause.** `encoding/xml` skips unknown elements.

**Fix.** The document is read with `readExactXML`, which answers 501 and names the element.

**Cost.** None.

**Test.** `TestVersioningWithExcludedPrefixesIsRefused`.
