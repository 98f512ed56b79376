# MQTT refusals that were cut short, hidden or told too widely

**Found by** an independent test of the ways in which readings come in (B8, B88), and one of access (B54).

| how it showed | cause | fix | test that failed before |
| --- | --- | --- | --- |
| A 3.1.1 message of 2.7 MB was acknowledged, and 1 MiB kept. | Only so much is read. | It is not acknowledged. | `anOversizedMessageIsKeptUpToAMebibyte` |
| The resend of a partly saved message got a plain success. | The session stored only "settled". | It stores the reason. | `everyResendOfAPartlyRefusedMessageIsToldWhy` |
| A `future` message at QoS 0 vanished in a change of leader. | The doubt was left to a resend, which never comes. | It is kept, with the verdict and the doubt. | `aRefusalAtQos0IsKeptThoughAnAttemptFailed` |
| A word of a hidden payload reached the read token and the log. | The parser quotes it. | Counts and other tokens get a fixed text. Nor is an `Origin` or `Host` quoted. | `countsDoNotQuoteAPayloadThatGaveNoRows` |
| An independent check of a record of requests found 100 of 300 refused rows named. | A cap of 100 runs. | All are named. | `everyRefusedRowOfTheLargestMessageIsNamed` |

**Cost.** A rejection can be larger than its message. A device that holds a huge message is disconnected every 10 to 20 s until it drops it. Its other messages are served meanwhile.
