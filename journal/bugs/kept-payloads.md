# The read token could read any device's messages

**Found by** a review of the tokens' rights.

**How it showed.** A device that is pointed at Surety sends it everything, its settings included. All that was kept, and `GET /v1/refused` gave it to any dashboard's token.

**Cause.** Every `GET` needed only the read token.

**Fix.** For a message that no stream wants, the read token gets the topic, client, length and reason, with an empty `payload`. It is decided as the list is read,
so it covers messages that are already kept. Payloads that were meant for a stream stay readable, since mending them is what the list is for.

**Cost.** A program that reads those payloads needs the admin token.

**Test.** `AccessTest.onlyAnAdministratorSeesThePayloadsOfForeignTopics` failed before.
