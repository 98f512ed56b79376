package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A group's key columns, encoded alike at every partition. Groups are ordered by these bytes. */
@SuppressWarnings("ArrayRecordComponent") // Never changed, and compared by content.
public record GroupKey(byte[] bytes) implements Comparable<GroupKey> {
    /** Of counts that are not grouped. */
    public static final GroupKey NONE = new GroupKey(new byte[0]);

    /** Appends one column: its text if it has one, and otherwise its number. */
    public static void append(ByteWriter key, long number, @Nullable String text) {
        var _ = text == null ? key.putSigned(number) : key.putString(text);
    }

    @Override
    public int compareTo(GroupKey other) {
        return Arrays.compare(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof GroupKey key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        // Arrays.hashCode would give neighbouring numbers only a few thousand different hashes.
        int hash = 0;
        for (byte part : bytes) {
            hash = (hash + part) * 0x9E3779B1;
        }
        return hash;
    }

    @Override
    public String toString() {
        return Arrays.toString(bytes);
    }
}
