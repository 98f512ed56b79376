package io.surety.protocol.wire;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HoldUp;
import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.numbered.IdSteps;
import io.surety.protocol.numbered.Taught;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * One message on a connection: a big-endian 32-bit length, then the version, the request's id, a kind and its fields.
 *
 * @param requestId chosen by the sender and repeated in the reply
 */
public record Frame(long requestId, Message message) {
    /** Of requests. Version 1 lacks only {@link Message.Waiting}. */
    public static final int VERSION = 2;

    /** Replies have not changed since, so senders of every version can read them. */
    private static final int FIRST_VERSION = 1;

    public static final int LENGTH_BYTES = 4;

    /** The most bytes after a frame's length. */
    public static final int MAX_BYTES = 16 << 20;

    /** The id of pings, of pongs, and of a failure that ends the connection. */
    public static final long NO_REQUEST = 0;

    private static final int PING = 1;
    private static final int PONG = 2;
    private static final int FIND_ROUTE = 3;
    private static final int ROUTE = 4;
    private static final int INGEST = 5;
    private static final int JUDGED = 6;
    private static final int FAILURE = 7;
    private static final int HELLO = 8;
    private static final int WAITING = 16;

    /** How many of a stream's readings surely fit in one frame. */
    public static int maxRows(StreamSchema schema) {
        int worstRowBytes = schema.columns().stream()
                        .mapToInt(column ->
                                column.type().equals(ColumnType.VARCHAR) ? ReadingBatch.MAX_TEXT_BYTES + 8 : 8)
                        .sum()
                + (schema.ofTable() ? Rank.MOST_BYTES : 0);
        return Math.clamp(MAX_BYTES / 2 / worstRowBytes, 1, ReadingBatch.MAX_ROWS);
    }

    /** The whole frame, length included. */
    public byte[] encode() {
        int version = switch (message) {
            case Message.Pong _, Message.Route _, Message.Judged _, Message.Failure _ -> FIRST_VERSION;
            default -> VERSION;
        };
        ByteWriter out = new ByteWriter().putInt(0).putByte(version).putVarint(requestId);
        switch (message) {
            case Message.Ping _ -> out.putByte(PING);
            case Message.Pong _ -> out.putByte(PONG);
            case Message.Hello hello -> out.putByte(HELLO).putString(hello.token());
            case Message.FindRoute find ->
                out.putByte(FIND_ROUTE).putString(find.stream()).putBoolean(find.latestClock());
            case Message.Route found -> {
                RouteCodec.write(out.putByte(ROUTE), found.route());
                RouteCodec.writeNullable(write(out, found.clock()), found.route());
            }
            case Message.Ingest ingest -> {
                out.putByte(INGEST)
                        .putVarint(ingest.streamId())
                        .putVarint(ingest.partition())
                        .putBytes(ingest.batch());
                write(out, ingest.since())
                        .putBoolean(ingest.whole())
                        .putBoolean(ingest.learnsIds())
                        .putLong(ingest.holdUp());
            }
            case Message.Waiting waiting -> {
                RouteCodec.writeList(
                        out.putByte(WAITING).putVarint(waiting.streamId()).putVarint(waiting.partition()),
                        waiting.slides(),
                        out::putSigned);
                out.putLong(waiting.holdUp().id()).putSigned(waiting.holdUp().passedMs());
            }
            case Message.Judged judged -> {
                out.putByte(JUDGED).putBytes(judged.verdicts().encode());
                if (judged.ids().length > 0) {
                    IdSteps.writeCounted(out, judged.ids());
                }
            }
            case Message.Failure failure ->
                out.putByte(FAILURE).putString(failure.code().wireName()).putString(failure.detail());
        }
        byte[] bytes = out.finish();
        ByteBuffer.wrap(bytes).putInt(bytes.length - LENGTH_BYTES);
        return bytes;
    }

    /** Returns a length that was read from a connection, if a frame may have it. */
    public static int checkLength(int length) {
        if (length < 0 || length > MAX_BYTES) {
            throw new MalformedBytesException("a frame of " + Integer.toUnsignedString(length)
                    + " bytes is over the limit of " + MAX_BYTES + "; do both ends speak the binary protocol?");
        }
        return length;
    }

    /** Reads the bytes that follow a frame's length. */
    public static Frame decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        long requestId = readRequestId(in);
        int kind = in.getByte();
        Message message = switch (kind) {
            case PING -> new Message.Ping();
            case PONG -> new Message.Pong();
            case HELLO -> new Message.Hello(in.getString());
            case FIND_ROUTE -> new Message.FindRoute(in.getString(), readFlag(in));
            case ROUTE -> {
                StreamRoute route = RouteCodec.read(in);
                Sighting clock = readSighting(in);
                yield new Message.Route(RouteCodec.readNullable(in, route), clock);
            }
            case INGEST ->
                new Message.Ingest(
                        in.getVarint(),
                        in.getCount(Integer.MAX_VALUE),
                        in.getBytes(),
                        readSighting(in),
                        readFlag(in),
                        readFlag(in),
                        in.remaining() > 0 ? in.getLong() : HoldUp.UNTOLD.id());
            case WAITING ->
                new Message.Waiting(
                        in.getVarint(),
                        in.getCount(Integer.MAX_VALUE),
                        RouteCodec.readList(in, in::getSigned),
                        in.remaining() > 0 ? new HoldUp(in.getLong(), in.getSigned()) : HoldUp.UNTOLD);
            case JUDGED ->
                new Message.Judged(
                        Verdicts.decode(in.getBytes()), in.remaining() > 0 ? IdSteps.readCounted(in) : Taught.NO_IDS);
            case FAILURE -> new Message.Failure(ErrorCode.ofWireName(in.getString()), in.getString());
            default -> throw new MalformedBytesException("unknown kind of message " + kind);
        };
        return new Frame(requestId, message);
    }

    private static ByteWriter write(ByteWriter out, Sighting sighting) {
        return out.putSigned(sighting.clockMs()).putVarint(sighting.adopted());
    }

    // Sightings, flags and ids come last, and may be left out.
    private static Sighting readSighting(ByteReader in) {
        return in.remaining() == 0 ? Sighting.NONE : new Sighting(in.getSigned(), in.getCount(Integer.MAX_VALUE));
    }

    private static boolean readFlag(ByteReader in) {
        return in.remaining() > 0 && in.getBoolean();
    }

    /** The stream that a frame brings readings for, if it does. Its first bytes are enough. */
    public static OptionalLong readIngestedStream(byte[] head) {
        ByteReader in = new ByteReader(head);
        readRequestId(in);
        return in.getByte() == INGEST ? OptionalLong.of(in.getVarint()) : OptionalLong.empty();
    }

    /** Reads a frame only as far as its id, which is enough to refuse it. */
    public static long readRequestId(ByteReader in) {
        int version = in.getByte();
        if (version < FIRST_VERSION || version > VERSION) {
            throw new MalformedBytesException("protocol version " + version + " is not the supported " + VERSION);
        }
        return in.getVarint();
    }
}
