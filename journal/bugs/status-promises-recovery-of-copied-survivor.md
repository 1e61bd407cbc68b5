# The status promised a recovery that needed `confirm-disk`

An independent test of the operator's tools found it. After the directory of a rebuild's survivor was copied to a new disk, the status said that the sources recover by themselves.

`findRecoveryStep` took a copied survivor for intact. It now advises `confirm-disk`.

Test: `TestCopiedSurvivorOfRebuildNeedsConfirmation`.
