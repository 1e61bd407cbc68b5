# The index was world-readable

No script. Seen by an independent model-run test of fbce5825.

**How it showed.** In a data directory with mode 0755, any local user could read `index/`, which holds every object's key.

**Cause.** Pebble creates its directory with mode 0755.

**Fix.** The store creates it first, with mode 0700, as it does `log/`. An existing directory keeps its mode until `chmod 700`. There is no cost.

**Test.** `TestKeysAndBodiesAreReadableOnlyByTheOwner`.
