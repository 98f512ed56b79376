package io.surety.consensus.store;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Vote;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;

/** One record of the write-ahead log. */
sealed interface LogRecord {
    String group();

    /** Replaces the entry at the same index and all after it. The previous entry's term chains the two together. */
    record Appended(String group, int previousTerm, Entry entry) implements LogRecord {}

    record Voted(String group, Vote vote) implements LogRecord {}

    record Deleted(String group) implements LogRecord {}

    default void write(ByteWriter out) {
        out.putString(group());
        switch (this) {
            case Appended appended -> appended.entry().write(out.putByte(0).putVarint(appended.previousTerm()));
            case Voted voted -> {
                String candidate = voted.vote().candidate();
                out.putByte(1).putVarint(voted.vote().term()).putString(candidate == null ? "" : candidate);
            }
            case Deleted _ -> out.putByte(2);
        }
    }

    static LogRecord read(ByteReader in) {
        String group = in.getString();
        int kind = in.getByte();
        return switch (kind) {
            case 0 -> new Appended(group, in.getCount(Integer.MAX_VALUE), Entry.read(in));
            case 1 -> {
                int term = in.getCount(Integer.MAX_VALUE);
                String candidate = in.getString();
                yield new Voted(group, new Vote(term, candidate.isEmpty() ? null : candidate));
            }
            case 2 -> new Deleted(group);
            default -> throw new MalformedBytesException("unknown kind of log record: " + kind);
        };
    }
}
