# A second certificate could bring a revoked token back

**Found by** an independent reading of the operator's tools.

**Cause.** `init --secrets-only` gives a node of an older release its RSA certificate. Each certificate that it issued also copied `secrets/tokens.sha256` over the node's own. An operator who had revoked a token only in the nodes' files got it back with no word.

**Fix.** A node's file is written only if it is missing. The manual now names the file in `secrets/` too.

**Test.** `RevokedTokenTest` failed before the fix.
