# A hold for a late batch blamed a few keys

**Found by** a tester. One late batch was a fifth of a small partition's second, which was held for the fall in its count. The status said that it waited for "the keys that owe it (66)", under 1% of them.

**Cause.** A hold named the keys that owed, whichever rule had made the second short.

**Fix.** Where the count has fallen and the owing keys would not make the second short, it names none (`HoldRule.keysAwaited`). The status then gives the count, the usual one, and "the rest of its backlog".

**Test.** `YoungFleetTest.aHoldForAFallInTheCountDoesNotBlameTheKeyThatOwes`.

**Left.** The hold itself, which lasts until the batch comes and for `lateness` more. Until then the second looks just like one whose gateway is cut off. Letting it go once its count is back was not tried, since a backlog of new keys may follow. A small benchmark on `wild` is still held unless it is given a smaller `--batch`.
