# One `top` call ended a task's other subscribers

**Found by** an independent test of [the fix for large results](views-ask-first.md), which caused it.

**How it showed.** Five subscribers by key were being served. The dashboard's `top` needed a line that did not fit, and all five ended with `overloaded`.

**Cause.** A view that is refused heap must be discarded, and it failed all its readers, whoever's line it had been writing.

**Fix.** Only those who want the same rows fail. Failing only the one reader would have made a thousand like it each try in turn.

A test of this fix showed that two subscribers to changes do not want the same rows, if one of them still needs its first, whole line.

At first the others left the view and loaded another. The same test then saw each call of `top` delay them by 5 to 7 s. Writing a line changes nothing in a view, so only its claim had to survive.
While others need it for other rows, a view now asks whether a line has a chance before it takes more, and a refusal evicts nobody.
Asking that at every growth failed a test of small heaps, in which a view had fitted by the budget's leniency.

A third test saw each such call still delay the others by 2 s, the time to render 340,000 wide rows before the refusal. The line's size is now foreseen from the shortest of 64 rows, and refused first (`022dc18d`).
The finder's script then saw 0.5 s at worst. That script is the only check of the time.

The same change removed the special case for whose line was being written. Heap for text is now always asked about first, and heap for the view's own rows never is, which passes the test of small heaps.
A rendering that is refused while a result is published is dropped, where it used to end every reader.

**What is left.** A line that fits still takes its time on the thread that the task's subscribers share, as it did at `657357e`. The promise is that subscribers who stop reading or vanish hold up nobody, so this breaks none, and the manual describes it.
I worked out rendering in slices on paper, and did not build it. The view must go on meanwhile, so a reader would have lines that are counted as sent but not yet written, through every failure, merge and eviction.

**Test.** `LargeLinesTest.aLineThatDoesNotFitEndsNoSubscriberOfOtherRows` and `aFirstLineThatDoesNotFitEndsNoSubscriberWhoNeedsOnlyChanges` failed before.
