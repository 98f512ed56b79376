package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * One partition's question to another about a second.
 *
 * @param since the counts are wanted of the slides before this one
 * @param sought of an heir: see {@link Debts#soughtAtHeirs}
 */
public record RollCall(long slide, long since, LongList sought) {
    /** With, for each key that was sought, the slide of its first reading, or Long.MAX_VALUE */
    public record Answer(Roll roll, LongList nextSlides) {
        public void write(ByteWriter out) {
            roll.write(out);
            PackedLists.write(out, nextSlides);
        }

        public static Answer read(ByteReader in) {
            return new Answer(Roll.read(in), PackedLists.read(in));
        }
    }

    public void write(ByteWriter out) {
        PackedLists.write(out.putSigned(slide).putSigned(since), sought);
    }

    public static RollCall read(ByteReader in) {
        return new RollCall(in.getSigned(), in.getSigned(), PackedLists.read(in));
    }
}
