# A silence that begins just before a split's handover is not held

**Found by** an independent check of clients' records under faults. **It is open, and no fix has been tried.**

**How it showed.** Fleets of 8 to 50 readings a second went silent for 30 s, as their partition split. Their backlog was `late` for 28 of those seconds. Twins that did not split lost nothing.

**Cause,** from reading. A parent [does not wait](backlogs-that-are-not-held.md) on a run of low seconds once its fence is in sight, so it closes its last ones empty.
The children import those as usual gaps, which raises the length that a silence must have, and each further empty second raises it again.

**Ideas.** Leave the empty seconds that end an import out of a child's usual count. Or let the parent ask its children whether the run goes on.

**Test.** `OutageTest.aSilenceThatBeginsJustBeforeAFenceIsHeld` shows the parent's part, and is expected to fail. It also fails with the silence 6 s earlier, and passes with it 12 s earlier.
