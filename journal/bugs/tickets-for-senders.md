# A sender needed the admin token for a ticket (B55)

**Found by** an independent test of the access guards: `POST /v1/tickets` gave the ingest token 403, so a secured sender could not make `future` final.

**Cause.** Every `POST` but that of readings is the admin's by default, and tickets were first made for changes of the catalog.

**Fix.** The ingest token may take one. A ticket allows nothing: each call that takes one checks its own role. No other default call is a sender's.

**Test.** `AccessTest.aSenderMayTakeATicketForItsReadings`.
