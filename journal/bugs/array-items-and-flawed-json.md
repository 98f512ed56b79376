# An array's item was not read, and one bad value refused a whole message

## The unread item

With the mappings `when: /w` and `when: /*/p`, the payload `[{"ts":1,"w":41},{"ts":2,"p":42}]` gave only 41, or only 42 with the mappings swapped, and was acknowledged.
`MessageReader` chose once for the array, between mappings that read items and mappings that read the array. This was the third loss of its kind, after
[objects](mapped-payloads.md) and [the stream's own format](mixed-messages.md), so the choice is gone. There is one loop: each mapping in turn takes what it can of the items that are left.

A first rule let any mapping with a fixed index take the whole array. That would still drop items beside `{ts: /0/ts, load: /*/p}`, a header followed by readings. Such a mapping takes
the items that its rows read. Only one with no leading star takes all, since in `[1, 41, 230]` the rest are fields that nobody wants. It stands back if an item that it names has been read.

The fuzz target `MAPPED_ARRAYS` checks the kind: under any order of five mappings, an array's rows are those of its items alone, in order.

## Flaws that no mapping reads

Firmware prints JSON with `printf`. It sends the string's final NUL, `nan` for a sensor that failed, a room's name in Latin-1, or one member twice. Each refused the power reading beside it.

| option | outcome |
| --- | --- |
| Jackson's lenient features | They do not cover `nan`, `ovf` or an empty value. And they change a value that is read: `"C:\dir"` loses its backslash, and the key `007` becomes `7`. Only the trailing comma is allowed this way. |
| Skip what no pointer reaches | The parser checks what it skips, and cannot go on after an error. |
| **Mark each bad value, and parse again** | Chosen. It runs only after the first parse has failed, so sound messages pay nothing. |

A row that reads a flaw is `invalid`. So is one whose pointer passes through a flaw, or `{"ENERGY": nan}` would be dropped as a status.
Damage to the structure still refuses the message, since it can change a neighbour: `{"w":41,5}` is not 41. A stream's own `ndjson` with no mapping stays strict, but for the NULs.

## Shelly's meters

The example took only `switch:N`, so a PM Mini's `pm1:0` was a status. It now maps `pm1`, `cover`, `light`, `em` and `em1`, and the first generation's `emeter`. No device was at hand:
`pm1` is from a sample payload, and the others are from memory.
