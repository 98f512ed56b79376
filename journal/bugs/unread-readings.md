# Readings that are turned away unread

## The problem

[Notices](../decisions/held-up-readings.md) saved a cold start over the Java client. Over HTTP and MQTT it still lost on-time readings under `outage`, since a port that is overloaded refuses a request before it knows its seconds.

## The rule

When an HTTP or MQTT sender is told `overloaded`, none of its stream's seconds close for 2 s, plus as long as the refusals have gone on, up to 10 s. Senders back off in proportion to their failures, and a device must first reconnect.
A partition that has just refused a batch for want of heap ignores this, since only a close can make room.

| option | why not |
| --- | --- |
| Read the first row's time | A body may be refused by its headers, its first row need not be its oldest, and a dropped MQTT connection takes unread messages with it. |
| Hold after `unavailable` too | Every failover would then delay results by 2 s. |
| Always hold for 12 s | One burst would cost that much. |

The price is that one 429 delays results by up to 2 s, and that none come while a backlog is sent hard enough to keep getting 429.

## Fewer bodies at a time

The same run saved almost nothing. Each node began 8 MiB of bodies, many seconds of work for it. Each body lost a batch to the partitions' limit of one second, and was parsed again.
That allowance now shrinks with each body that is pushed back or fails slowly, down to one body, and grows by a sixteenth of each that is saved.

## Measured

Three cold nodes shared one core of a busy machine. HTTP had 200,000 plugs in bodies of 5,000 rows, and MQTT 40,000 plugs on 6,000 connections. One run each, watched for about 40 s, by when most readings still had no verdict.

| | before | after |
| --- | --- | --- |
| HTTP: refused as `late` | 1,623 | 0 |
| HTTP: acknowledged | 25,000 | 850,000 |
| MQTT: refused as `late` | 2,177; 4,457 in a second run | 0 |

`UnreadReadingsTest` has the rule and its price, and `LargeBodiesTest` the allowance.
