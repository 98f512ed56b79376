# Home 17's token read the bill of site 17

**Found** by a tester of 0.4.0. The manual's token, `--read 'bill_*' --key 17`, was shown a task that a team added later over another stream.

**Cause.** A token had a key's value and no stream, and `OwnKeys` accepted the first key column of any stream. Reading a stream or table, and sending to one, had the same gap.

**Fix.** A key [belongs to certain streams](../decisions/whose-key.md), which are fixed when the token is made, or at `finalize` for stored ones. It needs level 2.

**Tests.** `TokenKeysTest`, and `ScopedTokensTest.aKeyIsOnlyThatOfItsOwnStreams` on real nodes.
