# A CORS preflight with a version ID got 400

Found by an independent model-run test of fbce5825: `clients/preflight-refuses-version-id`. A browser could not delete or tag a version.

**Cause.** The router checked the version ID against the preflight's own operation, although the query is that of another request.

**Fix.** A preflight ignores it, at no cost.

**Test.** The preflights of `TestPublicReadAndCORS`.
