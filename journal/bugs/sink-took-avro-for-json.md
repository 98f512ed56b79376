# The sink took binary Avro for JSON

**Found by** an independent test of the connectors, with Apicurio's converter. 0.3.0 did not have it.

**How it showed.** All 100 records that began with two MAC addresses became dead letters.

**Cause.** [The check for lost lines](sink-lost-lines.md) reads a record's own bytes, and must guess whether another maker's converter reads JSON. It ruled out only a leading zero and a number. With the schema's id in a header there is no zero, and Avro writes a length of 17 as `"`. The record looked like a JSON text with more behind it.

**Fix.** The test is turned round. Under such a converter, bytes with more behind their first value count as JSON only if that value is an object with fields, or an array that begins with one.

**Not chosen.** Never reading those bytes. Other makers' JSON converters lose a record's later lines too.

**Cost.** Under those, lines are lost in silence if the first is a bare text that holds a reading.

**Test.** `ConversionTest.binaryDataThatBeginsAsJsonDoesIsItsConvertersToRead`.
