package io.surety.ingest;

import io.surety.ingest.log.Entry;

/** Lets the fuzzer reach a decoder that is private to this package. */
public final class EntryReader {
    private EntryReader() {}

    public static Object read(byte[] encoded) {
        return Entry.decode(encoded);
    }
}
