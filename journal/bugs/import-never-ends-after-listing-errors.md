# An import never ended if listings failed now and then

Found by an independent model-run test of fbce5825, with the script `compatibility/import-never-ends-after-listing-errors`.

- **Symptom.** With 400 pages and 4% errors, all objects arrived, but the state stayed `running`.
- **Cause.** The count started again from the first page after any error.
- **Fix.** A failed page is repeated with its token. The listing starts again only after ten failures in a row, because a token may expire.
- **Cost.** None.
- **Test.** `TestImportRepeatsFailedPageOfListing` in the simulation.
