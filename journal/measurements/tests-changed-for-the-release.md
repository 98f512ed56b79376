# A second reading of what changed since `9966a51a`

By someone who wrote none of it.

## Tokens

A revocation that only two lost disks held was undone by the removal that followed. `IssuedTokensTest` showed it, and [such a removal now revokes all](../decisions/scoped-tokens.md#where-tokens-live). Reading `Gatekeeper`, `ScopedGateway`, `Sight`, `OneKey` and `BinaryConnection` found no way for a key's token to read or write another key, and no change for the three old tokens or for none.

## Tests that changed

No assertion, limit or seed was weakened.

| test | verdict |
| --- | --- |
| `Setup` | Crowds come in 14% of the clusters with no meters, not 20%, and in 35% of the others, not none. That is wider, but a seed's number may now mean another cluster. |
| `StreamWriterTest` | The stale id's case is no longer expected to fail, and asserts the same verdict. Its 30 s gave way to the class's 60 s, and a minute's silence rules out a resend for another reason. |
| `ArchitectureTest` | `kafka` may use `text` in place of `server`, which is stricter. |
| The others | They only gain cases, or follow a constructor. |

The new tests on real time poll, or sleep for a least time, and judge no delay. `StarvedWriterTest` passed three times beside six busy loops on four cores. `ScopedTokensTest` passed in 60 s on four cores. It passed in 95 s beside four such loops. Beside six loops and the other test, a build and run of it were cut off after 225 s, with no verdict. `StreamWriterTest` passed once, with no added load. The browser's test was only read.

## CI

In a dry run of JUnit, the three parts of `tests` took 272, 173 and 22 classes, which is each of the 467 once. Reading found no bug in the shell. What is weaker:

- A change is gated by 2 of 10 fault audits, 400 of 2,000 seeds, and half of the graph, wide and pair audits. Nothing makes a release run the rest.
- The three audits of delays no longer meet a busy machine, other than `overload` and `scaling` meeting each other.
- The tests are no longer confined to ten cores, so they can take more than they reserve.
- A part whose pattern matched nothing would pass.
- Stolen time is sampled for 4 s before a start. A host that turns greedy later still starves what runs.
- With 33 cores or more, `overload` starts beside `rolling`.

## Duplicates

The first dozen of 83 pairs were alike only in shape, or in code that only moved. A count of names found no new method that nothing calls.
