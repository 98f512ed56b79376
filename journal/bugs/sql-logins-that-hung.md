# SQL logins hung or failed for good (B80)

An independent test of the SQL port kept 13 to 30 sessions open after a query of a million rows each. No later login got a reply. And once the temporary directory was emptied, every login failed.

**Cause.** Each session had a DuckDB and a thread, which kept native memory until the process met its limit. The accepting thread then died as it started another, while the process lived on. Nothing noticed that the sockets were gone either.

**Fix.** Only two queries run at once, so there are now two `Worker`s, each a database with its thread, which sessions borrow. Which of the two held the memory was not measured. The acceptor closes a connection that it has no thread for, and goes on.
The process ends when a socket is missing, with a line in the node's log, and the next login starts another.

**Cost.** A query sets the database's settings again if the last session's differed.

**Tests.** `LauncherTest`, and `SessionsTest.sessionsThatShareADatabaseKeepTheirOwnSettings`. No test in the project fills the process's memory.
