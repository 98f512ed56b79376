# A new home's row lacked readings after a split in a hold (B16)

**Found by** an independent test of holds. A home showed 13 and 33 readings, of 15 and 35.

**Cause.** A parent gives its child each early slide without the homes that it is open for. The child first heard of a newcomer in a later slide, and took the earlier ones to be whole for it.

**Fix.** A home that a child first hears of after its hold's first slide is withheld from the slides before. The other two ways in, a new key and a final import, already did that.
It is not marked as a newcomer, which would have stopped a logged `Settle` from applying, and so changed old verdicts.

**Test.** `SilentHoldTest`. **Cost.** None.
