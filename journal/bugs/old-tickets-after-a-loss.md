# Old tickets act after a restore or a removal

Both are open, and no fix was tried. **Found by** a tester, who sent a change again with its first ticket.

| between the two attempts | how it shows | cause |
| --- | --- | --- |
| A restore | A DELETE deletes the stream that was made again since. A `confirm` ends `restored_table`. | A ticket does not name its cluster, and a restored one starts with no receipts, so every old ticket looks new. Its first resumption could expire them all. |
| Two machines are lost, and one is removed | A `confirm` ends the table's doubt, and its joins lose their `gap`. | `Backups.LostChange` has no version to compare with the ticket's. |

**Tests.** `LostStateTest.norDoesOneFromBeforeARestore` and `aConfirmationFromBeforeARemovalEndsNothing` are expected to fail. The DELETE has none.
