package io.surety.postgres.wire;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A message from a client that has logged in. */
public sealed interface Request {
    int MAX_BYTES = 256 << 10;

    /** Any number of statements, by the simple protocol. */
    record Simple(String sql) implements Request {}

    /** Prepares a statement. A type of 0 is left to the server. */
    record Parse(String name, String sql, List<Integer> types) implements Request {}

    /** Makes a portal of a statement and its parameters. */
    record Bind(String portal, String statement, Formats formats, List<Optional<byte[]>> values, Formats results)
            implements Request {}

    /** Asks for the columns of a portal, or else of a statement. */
    record Describe(boolean portal, String name) implements Request {}

    /** Asks for some of a portal's rows, or with 0 for all. */
    record Execute(String portal, int maxRows) implements Request {}

    /** Drops a portal, or else a statement. */
    record Close(boolean portal, String name) implements Request {}

    /** The messages with no fields. */
    enum Signal implements Request {
        SYNC,
        FLUSH,
        TERMINATE
    }

    /** Which values are binary. One flag stands for all values, and none for text. */
    record Formats(List<Boolean> flags) {
        public static final Formats TEXT = new Formats(List.of());

        static Formats read(Incoming body) {
            return new Formats(body.list(() -> body.int16() != 0));
        }

        public boolean isBinary(int index) {
            if (flags.size() > 1 && index >= flags.size()) {
                throw SqlState.PROTOCOL_VIOLATION.because("there are more values than formats");
            }
            return !flags.isEmpty() && flags.get(flags.size() == 1 ? 0 : index);
        }
    }

    static Request read(DataInputStream in) throws IOException {
        int type = in.readUnsignedByte();
        Incoming body = Incoming.read(in, MAX_BYTES);
        Request request = switch (type) {
            case 'Q' -> new Simple(body.text());
            case 'P' -> new Parse(body.text(), body.text(), body.list(body::int32));
            case 'B' ->
                new Bind(body.text(), body.text(), Formats.read(body), body.list(body::value), Formats.read(body));
            case 'D' -> new Describe(body.int8() == 'P', body.text());
            case 'E' -> new Execute(body.text(), body.int32());
            case 'C' -> new Close(body.int8() == 'P', body.text());
            case 'S' -> Signal.SYNC;
            case 'H' -> Signal.FLUSH;
            case 'X' -> Signal.TERMINATE;
            default -> throw SqlState.PROTOCOL_VIOLATION.because("messages of type " + type + " are not supported");
        };
        body.requireEnd();
        return request;
    }
}
