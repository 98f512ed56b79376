# A column turned into the constant 1

A tester had two subqueries that differed only in unused columns. A third one's sums came out as 1, labelled `exact`.

**Cause.** Unread columns of inner tasks become constants, so that they cannot fail. The query was bound again after each round, and knew its inner tasks by the order in which they were made. Once blanked, two became equal, a join took another form and made fewer tasks, and the later ones got the blanks of others.

**Fix.** `InnerTasks` binds a query once, to the whole tasks, whose names are digests of their content. It then goes from the reader down to find what is read, and up again to plan the blanked tasks. The last pass refuses any read that the first did not see. Knowing a task by its place in the SQL was the other idea, but one place can make several tasks, or none.

**Cost.** None: the SQL is now parsed once, and not once a round.

**Tests.** `WrongPlansTest.theyAreRightNow` and `RandomPlansTest`.
