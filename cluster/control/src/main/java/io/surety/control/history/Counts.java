package io.surety.control.history;

import io.surety.mesh.Codec;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** One counter: its total, and what it gained in each period that is still kept. Immutable. */
final class Counts {
    static final Counts NONE = new Counts(0, new long[0]);
    static final Codec<Counts> CODEC = new Codec<>((out, counts) -> counts.write(out), Counts::read);

    private final long total;

    /** A period's start and then its count, oldest first. */
    private final long[] pairs;

    private Counts(long total, long[] pairs) {
        this.total = total;
        this.pairs = pairs;
    }

    long total() {
        return total;
    }

    /** Also joins the hours that are now kept by the day, and drops what is no longer kept. */
    Counts plus(long timeMs, long count, Periods periods) {
        int before = pairs.length;
        while (before > 0 && pairs[before - 2] > timeMs) {
            before -= 2;
        }
        long[] all = Arrays.copyOf(pairs, pairs.length + 2);
        System.arraycopy(pairs, before, all, before + 2, pairs.length - before);
        all[before] = timeMs;
        all[before + 1] = count;
        int size = 0;
        for (int at = 0; at < all.length; at += 2) {
            long startMs = periods.startOf(all[at]);
            if (size > 0 && all[size - 2] == startMs) {
                all[size - 1] += all[at + 1];
            } else if (startMs >= periods.oldestMs()) {
                all[size++] = startMs;
                all[size++] = all[at + 1];
            }
        }
        return new Counts(total + count, Arrays.copyOf(all, size));
    }

    /** Gives each period's start and count. */
    void forEach(BiConsumer<Long, Long> action) {
        for (int at = 0; at < pairs.length; at += 2) {
            action.accept(pairs[at], pairs[at + 1]);
        }
    }

    private void write(ByteWriter out) {
        out.putVarint(total).putVarint(pairs.length / 2);
        for (int at = 0; at < pairs.length; at += 2) {
            out.putSigned((pairs[at] - (at == 0 ? 0 : pairs[at - 2])) / Periods.HOUR_MS)
                    .putVarint(pairs[at + 1]);
        }
    }

    private static Counts read(ByteReader in) {
        long total = in.getVarint();
        long[] pairs = new long[2 * in.getCount(in.remaining())];
        for (int at = 0; at < pairs.length; at += 2) {
            pairs[at] = in.getSigned() * Periods.HOUR_MS + (at == 0 ? 0 : pairs[at - 2]);
            pairs[at + 1] = in.getVarint();
        }
        return new Counts(total, pairs);
    }
}
