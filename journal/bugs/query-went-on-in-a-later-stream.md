# A query went on in a later stream of the same name

**Found by** a tester. `surety query` printed 80 of 600 results, or a mix of two streams', and exited with 0.

**Cause.** Deleting its input ends a query with `unavailable`. `Query` then asks again, with nothing but the names in its SQL.

**Fix.** The reply's header `Surety-Inputs` has the ids of the cluster, and of the streams, tables and tasks that were read. `Query` fails with `not_found` if a resumed reply has others. Nodes of 0.4.0 send no such header, so a query that began at one is not checked.

**Cost.** A query that reads a task also fails if it must resume just after that task was revised to read something else.

**Tests.** `QueryTest`, and `OneOffQueryTest.itNamesWhatItReadsSoThatALaterStreamCanBeToldApart`.
