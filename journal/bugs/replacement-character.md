# A key with U+FFFD was refused in text

**Found by** a search for [keys that differ by the way that they came](outer-spaces.md).

**How it showed.** The Java client saved a key that holds U+FFFD. As CSV or JSON the same reading was `invalid`, with advice about the encoding.

**Cause.** The decoder put that character for bytes that it could not read, and it was refused so that `Küche` and `Köche` in Latin-1 would not become one key.

**Fix** (`0ad8cc58`). The decoder now puts half a surrogate pair, which no text can hold and which is refused anyway.

At first a file of refused rows got U+FFFD back. An independent test loaded that file again, and the two rooms were saved as one key. Such a field is now left empty there, with its text in `refused_text`.
A kept message's `payload` could be replayed in the same way, so one that is not UTF-8 now comes only as `payload_base64`.
`TextReaderTest.aCopyOfSuchARowCannotBeLoadedUnderAnotherKey` failed before.

Dropping the check everywhere would have merged keys where other code does the decoding: in a topic's level, an address, a command line, or a Kafka converter that makes strings.
There the character may still mean lost bytes, and is still refused.

**Cost.** A message that holds the character, or bad bytes, is decoded twice.

**Tests.** `TextReaderTest.aKeyThatTheJavaClientMaySendIsReadFromTextToo` and `BacklogTest.aKeyThatAConverterMayHaveFailedToDecodeIsRefused` failed before.
