# YAML aliases

**Found** by an independent test against standards. `key: *plug` made the key `[plug]`, and nine of ten sites' readings were not saved.

**Cause.** Jackson's usual parser gives an alias as a text. The manual said that anchors were not supported, but nothing refused them.

**Fix.** Manifests and `receivers.yaml` share one reader, with Jackson's parser that replays anchors. It refuses an alias of nothing, and aliases that multiply without bound.

**Test.** `NamesTest.anAliasIsWhatItStandsFor`, `anAliasOfNothingIsRefused` and `aliasesThatDoubleAreRefused`.
