# Each webhook delivery has its own connection

**Problem.** A 2xx whose body was cut short was repeated for ever. Spare bytes that came late hid the next reply for 30 s. These were the fourth and fifth faults of one kind: the framing of a body that nobody needs decided a delivery.

**Options.**
- Look for spare bytes before each request, as [before](../bugs/webhook-reply-too-long.md). It misses those still on their way.
- Close after any reply with a body. A reply that says `Content-Length: 0`, or 204, and then sends a body still spoils the next.
- **Chosen:** never reuse a connection, and take the status as the whole answer. The body is read for 200 ms at most, so that a sound receiver sees no reset.

**Cost.** A handshake for each delivery: three round trips under TLS 1.3, for one. By that count, which was not measured, a receiver 100 ms away takes about three deliveries a second, and one over 330 ms away cannot keep up with a result each second. The status then shows it as behind.

**Tests.** Six new cases in `SendersTest` failed before.
