# A silence that began within a second (B57)

**Found by** an independent test of `keys: silent` at four readings a second. 240 readings were `late`, and exact results stopped until the deadline.

**Cause.** Any reading of a home in a second was taken for all of them. The second closed early for every home, and then waited for readings that it would refuse.

**Fix.** Where keys report several times a second, it stays open for a home that lacks a key in the second before or after. If those do not explain the shortfall, it also stays open for each home with fewer readings than in the last closed second.
A second that is open for no home is not held. Shortfalls are now weighed in readings, where a key used to count as one.

Always comparing counts was dropped on paper, since jitter would withhold a third of healthy homes. The second after says nothing while its readings have only begun to come, so with a lateness of about a second only the counts tell.

**Cost.** Such homes are withheld a second sooner, and the leader makes three passes over the keys for each early close. Not measured.

**Test.** `RandomSilencesTest`, at 250 ms.
