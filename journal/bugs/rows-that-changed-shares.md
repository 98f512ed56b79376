# A revision moved rows between shares

A tester's revision added a join, and so shared its rows out by `plug` in place of `home`. One subscriber removed what another added, and a table that both fed lost a quarter of its rows.

**Cause.** At a switch, a view checked only that the new rows could be shared out.

**Fix.** A view remembers the key column that its rows were shared out by, and ends with 400 at a revision with another.

**Left.** A subscriber that connects anew exactly at the switch has seen no earlier share, and is not told.

**Test.** `ReadersTest.aShareEndsAtARevisionThatSharesRowsOutByAnotherColumn`.
