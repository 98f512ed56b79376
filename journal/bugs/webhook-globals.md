# A webhook left out changed globals

An independent test of the clients moved a fleet's median from 10 to 900 while the rows stood still. The receiver heard only 10.

**Cause.** A result was news only for its rows, `level` or `complete`.

**Fix.** Its globals and `gap` count too. A task whose globals change every second now posts every second.

**Test.** `SendersTest.aChangeOfGlobalsIsSent`.
