# The sink and a pipe declared by the lateness that they started with

**Found by** a tester. After `lateness` went from 2 s to 20 s, a pause of the worker made 80 of 700 readings `late`. After the opposite change, results missed their ceiling for good.

**Cause.** Both took it from the writer's schema, which is fixed when the writer opens.

**Fix.** Each asks a node for the schema after the moment that it is about to declare, and declares nothing without an answer. The writer's last route would not do: after a pause it is as old as the pause.

**Cost.** One more look-up a second.

**Tests.** `DeclarationsTest.eachMomentGoesByTheLatenessThatTheStreamThenHas`, and `RelayTest.itGoesByThePresentLateness`.
