# Statements and scans outlived their task (B42)

An independent test of the SQL port declared a task again with other columns. JDBC then read 4612811918334230528 for 2.5, and a running query 7 for 7.5.

**Cause.** Only a description of the statement was remembered, and JDBC asks for one of its first portal. Scans subscribed by name, and compared only the columns' names.

**Fix.** A statement's `Promise` holds the columns that the client last heard of in either way. An answer with other types, or other names after a change of tasks, gets PostgreSQL's error, with the routine name by which drivers know to prepare again.
A query finds each task's id once, checks after that that the task is still the one it was planned for, and subscribes under the id.

**Cost.** One more read of the manifest for each task in a query.

**Test.** `ReplacedTaskTest`; both cases failed before.

**A mistake.** The first fix read the id from the wrong part of the progress line, so every query of a task failed on a real node. The module's tests use fake results and passed. The bug's script showed it, a quarter of an hour after the fix had landed.
