# A binary record's null could be saved as its default (J22)

This was [left open](what-connect-does-unasked.md), and a review of the code showed the way: `Defaults` believed any bytes that it could not parse.

**Fix.** In a binary value or tombstone's key, an optional field that equals its default is in doubt, unless the connector's settings say that nulls are kept. A required field cannot have been null, and counts. Another maker's transform is taken to have moved any field.

**Cost.** Such a feed gets dead letters for true values that equal their default, until its settings keep nulls. The letter names the setting.

**Test.** `ConversionTest.aDefaultInBinaryDataIsRefusedWhereItMayStandForANull`, on hand-made records. No real Avro converter was run.
