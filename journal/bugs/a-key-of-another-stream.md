# Home 17's token read the bill of site 17

**Found** by a tester of 0.4.0. The manual's token, `--read 'bill_*' --key 17`, was shown a task that a team added later over another stream.

**Cause.** A token had a key's value and no stream, and `OwnKeys` accepted the first key column of any stream. Reading a stream or table, and sending to one, had the same gap.

**Fix.** A key [belongs to certain streams](../decisions/whose-key.md), which are fixed when the token is made, or at `finalize` for stored ones. It needs level 2.

**Tests.** `TokenKeysTest`, and `ScopedTokensTest.aKeyIsOnlyThatOfItsOwnStreams` on real nodes.

**What the fix missed.** A tester of it found two things.

- A connection that was open at `finalize` kept its unbound scope. Such a caller now looks its token up again. `OpenConnectionTest` shows it.
- Home 17 and site 17, both with `ingest: ['*']`, still shared MQTT sessions, which go by a token's key and `ingest`. A new key's `ingest` is now stored as the names of its streams. Stored tokens keep their patterns, and so go on sharing: a new name for their sessions would lose those at `finalize`.
