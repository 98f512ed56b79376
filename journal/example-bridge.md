# The example bridge replayed retained messages, and stayed with a silent node

**Found by** an independent test against the MQTT standards (B31, B63).

**How it showed.** Ten retained readings counted 70 times over three restarts. With a silent node, 1,190 of 1,430 readings were late.

**Cause.** Mosquitto subscribes anew at each connection, and a replay has the same flags as a live retained message. It waits twice its keep-alive, which is 60 s by default.

**Fix.** The bridge uses shared subscriptions, which get no retained messages. Between two Mosquitto 2.0.20 brokers, a plain topic was replayed and a shared one was not. Older versions were not tried. The keep-alive is 5 s, and the manifests have `outage`.

Dropping a retained message that equals the last was rejected: a steady plug sends just that.

**Cost.** An example's results can wait two minutes if half its fleet leaves. Other bridges still replay.

**Tests.** The project has none that runs a broker. With Mosquitto 2.0.20 the first scripts now count 10 of 10, and 290 of 290 with a move after 12 s.
