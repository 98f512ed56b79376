# An alert never cleared under `empty=skip`

**How it showed.** With `rows=changes&empty=skip`, an alert fired and its load fell to 0. The subscriber kept the row until another alert fired, since the result that removed it had no rows.

**Fix.** A subscriber to changes is sent an empty result if its last line had rows or withheld some. Withheld rows count, since only the next complete result says that they are gone.

**Resuming had the same hole.** A node that starts after a subscriber's last result does not know that it holds rows.

| option | verdict |
| --- | --- |
| Never skip the first line | `limit=1` would no longer wait for the first alert, and each reconnection would add an empty line. |
| Make the result before `from` too | Doubles the cost of subscribing, and that result may have expired. |
| **Resume from the last result itself** | The Java client did so already, and the manual now says it. |

If that result has expired, the client asks for the next one alone with `empty=keep`. The same rule covers a spare connection that opens just as the first line arrives. The Kafka source never skips.

**Cost.** One more line for each run of alerts, which counts towards `limit`.

**Tests.** `SkippedResultsTest.theLineThatRemovesTheLastRowsIsNotSkipped` and `ResultReaderTest.changesWhoseBaseIsGoneDoNotSkipTheResultAfterIt`. The model in `SharedViewTest` had the bug as its rule, and now demands that line.
