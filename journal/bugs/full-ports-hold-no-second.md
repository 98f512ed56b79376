# A full MQTT or binary port holds no second

**Found by** a tester, on 0.4.0. **Open.** The causes were read in the code and fit the controls.

The stream has `lateness: 4s` and `outage: {below: 0.95, lateness: 15m}`. A punctual gateway has 2% of its keys. Other connections fill a port's room for 12 s, with uploads that stall.

- **MQTT.** The gateway is disconnected with "too many requests in hand", and resends. 9 of its 56 messages are `late`. Over HTTP none is.
- **Binary.** The gateway is a `surety ingest` pipe whose token has a `key`. 80 of its 400 readings are `late`. With no `key` in the token, none is.

**Cause.** Neither port calls `senderTurnedAway` for its own refusal, as HTTP does. `MqttConnection.reject` only counts it. `BinaryConnection.failure` leaves the hold to the writer's notices, and `ScopedGateway.senderWaits` drops those of a key's token. The writer also stays at the full node.

**Suggested fix.** Make that call on both ports. `Outcomes.save` also makes it with an empty name for a mapped topic, and `Turns.tick` skips it for a connection whose messages never joined a round.

**Test.** `FullPortsTest`, for the binary port, expected to fail. One for MQTT was dropped: whether a message overfills the room seems to depend on how it is cut into reads.
