# Reading the code against Netty, Calcite and MQTT

## The problem

Tests check what we thought that a library does. Where we thought wrongly, the test and the code agree, and both are wrong. So each use was read
beside the library's source or the standard. [MicroRaft](../decisions/replication-library.md) has a page of its own.

## Calcite 1.42

The parser takes far more than the binder knows, and whatever the binder does not look at is silently dropped. The first pass compared with
PostgreSQL and with Calcite's source, and its fixes are in `3bb3253`.

| form | what happened | now |
| --- | --- | --- |
| `NATURAL JOIN` of two unnamed columns | Both are `EXPR$n` to Calcite, so they were joined on, and rows were lost. | refused |
| a `WITH` name given twice, or `WITH RECURSIVE` | It was taken for another query. | refused |
| `ORDER BY 2.5`, `ORDER BY 4294967298` | Cut down to an `int`, so both meant column 2. | refused |
| `LIMIT 1, 2 OFFSET 3` | The parser let the `OFFSET` override the 1. The tree does not show that, so all of `LIMIT m, n` went. | refused |
| 613,566,757 weeks | Days are an `int`, which wrapped. | refused |
| `GROUP BY ()`, a cast to an interval, our own operator's name in quotes | An exception, and no position. | refused |
| `HOP` whose size is no multiple of its slide | Calcite aligns the start, and we align the end. | documented |

The second pass went through the fields of `SqlSelect`, and planned 84 odd forms of aggregates, casts, limits, joins, intervals and literals. None crashed, and none
got a wrong plan. A few that the manual does not list are planned rightly, such as `FETCH FIRST`, `* EXCLUDE` and `SELECT ... BY`. The manual had said that all such were refused.

## Netty 4.2

The sources read were 4.2.21 for the transport and HTTP. For TLS, MQTT, the base decoder and epoll they were 4.2.17, since those of 4.2.21 could not be had.

| what | finding | outcome |
| --- | --- | --- |
| `HttpServerCodec` | It drops a connection, unanswered, at 128 pipelined requests. | The limit is now what one read can hold (`6d4fda0`). |
| writes | A reply that is never read stays in the channel for ever, outside our budget. | It is charged, and times out (`6d4fda0`). |
| the TLS provider | The default gives each engine a finalizer, though `SslHandler` releases it anyway. | Client ports use the reference-counted one. |
| TLS tasks | By default a handshake stops for its certificate callback, and we sent that to a pool. | They [run on the loop](../decisions/mqtt.md#back-within-the-lateness). |
| client sessions | A context caches them for all its connections, so the benchmark's homes resumed each other's. The manual said that each made a full handshake. | The manual is corrected. |
| key material | We suspected that the key was parsed for each handshake. It is cached. | none |
| pausing reads | `SslHandler` and `ByteToMessageDecoder` go on reading until one message is whole. | Bounded by the packet's limit. |
| epoll | Once the peer has closed, it reads all that is left, paused or not. | Client ports stay on NIO. The peer port never pauses. |
| the task quantum | A loop may run tasks for 1 s without looking at its sockets. | The main loop has 2 ms. On client ports, tasks only finish what was read. |
| releasing buffers | The server's tests and the fuzz targets ran with leak detection at `paranoid`. | No buffer leaked. A TLS context is never freed, and a node has one for its clients. |

An HTTP request that is refused early is followed by a TCP shutdown with no `close_notify`. That stays: the reply has a length, so it cannot be cut short unseen.

## MQTT 3.1.1 and 5

`MqttDecoder` checks flags, lengths, UTF-8 and packet ids, and leaves the rules between packets to us. All but the last of these are in `6144686`.

| finding | now |
| --- | --- |
| A 3.1.1 PUBACK has no reason code, so a client that had not subscribed took refused rows for saved. | It is sent its rejections unasked, as the standard allows. |
| A read token could take a sender's client id, and so cut it off. | Their ids are apart. |
| Packets after DISCONNECT were served. | They are dropped. |
| A topic alias, and a SUBSCRIBE or UNSUBSCRIBE with no filter, were not protocol errors. | They are. |
| A 3.1 id that Netty rejects got no CONNACK. | It gets one. |
| A rejection too large for its client counted as told. | It does not. |
| UNSUBACK said success for a subscription that did not exist. | `0x11` |

Three departures stay, since refusing would cut off a device that loses nothing by them. A will at QoS 2 is ignored like any other. A client that passes the Receive Maximum
is made to wait, and not disconnected. A subscription identifier is ignored.
