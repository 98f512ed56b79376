package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/**
 * When an attempt at a batch began. While it is held up, its sender may send the rows again and be told `future`, and the
 * attempt must not save them after that.
 *
 * @param sent when a node sent it on. It saves no row that was in the future then.
 * @param arrived the earliest that it may have reached that node. It saves no row that was in the future then, if the
 *     partition has refused any of that slide.
 * @param arrivedByMs the latest, or Long.MAX_VALUE. A row that it may not save is refused if it was in the future even then,
 *     since a large batch that runs into the future would have such a row at every try.
 * @param dated whether {@code arrived} is no later than when its sender sent it. If not, the network may have held it up for
 *     any time, and a row that was once refused as `future` is sent back.
 */
public record Stamp(Known sent, Known arrived, long arrivedByMs, boolean dated) {
    /**
     * What a node knew of a stream.
     *
     * @param adopted how many changes of its terms every partition had committed
     */
    public record Known(long clockMs, int adopted) {
        private ByteWriter write(ByteWriter out) {
            return out.putLong(clockMs).putVarint(adopted);
        }

        private static Known read(ByteReader in) {
            return new Known(in.getLong(), in.getCount(Integer.MAX_VALUE));
        }
    }

    /** Of a batch that has not been held up. */
    public static final Stamp NOW = of(Long.MAX_VALUE, Integer.MAX_VALUE);

    static Stamp of(long clockMs, int adopted) {
        Known known = new Known(clockMs, adopted);
        return new Stamp(known, known, Long.MAX_VALUE, true);
    }

    public ByteWriter write(ByteWriter out) {
        return arrived.write(sent.write(out)).putLong(arrivedByMs).putBoolean(dated);
    }

    public static Stamp read(ByteReader in) {
        return read(in, Formats.VERSION);
    }

    public static Stamp read(ByteReader in, int version) {
        return version < Formats.SETTLED_TERMS
                ? of(in.getLong(), Integer.MAX_VALUE)
                : new Stamp(
                        Known.read(in),
                        Known.read(in),
                        in.getLong(),
                        version < Formats.REFUSED_ROWS || in.getBoolean());
    }
}
