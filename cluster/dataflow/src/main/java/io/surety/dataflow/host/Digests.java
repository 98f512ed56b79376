package io.surety.dataflow.host;

import io.surety.platform.Crc32c;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Spans whose values are the checksums of a feed's newest values. */
final class Digests {
    /** Replicas that are further apart than this, as in a backfill, are compared only once they meet. */
    private static final int MOST_VALUES = 16;

    static final Span NONE = Span.empty(0, 0);

    private Digests() {}

    /** Begins afresh unless the slides follow those so far. */
    static Span with(Span digests, Span slides) {
        Span newest = newestOf(slides);
        boolean follows = digests.through() == newest.after() && digests.after() < digests.through();
        List<Span.Item> items = new ArrayList<>(follows ? digests.items() : List.of());
        for (Span.Item item : newest.items()) {
            int crc = Crc32c.of(item.value(), 0, item.value().length);
            items.add(new Span.Item(
                    item.slide(), new ByteWriter(Integer.BYTES).putInt(crc).finish()));
        }
        return newestOf(new Span(follows ? digests.after() : newest.after(), slides.through(), items));
    }

    private static Span newestOf(Span span) {
        int extra = span.items().size() - MOST_VALUES;
        return extra <= 0 ? span : span.slice(span.items().get(extra - 1).slide(), span.through());
    }

    /** Among the slides that both have. */
    static OptionalLong firstDifference(Span one, Span other) {
        return Stream.concat(one.items().stream(), other.items().stream())
                .mapToLong(Span.Item::slide)
                .filter(slide -> has(one, slide) && has(other, slide) && !agreeOn(slide, one, other))
                .min();
    }

    static boolean agreeOn(long slide, Span one, Span other) {
        return has(one, slide) && has(other, slide) && Arrays.equals(at(one, slide), at(other, slide));
    }

    private static boolean has(Span span, long slide) {
        return slide > span.after() && slide <= span.through();
    }

    private static byte[] at(Span span, long slide) {
        for (Span.Item item : span.items()) {
            if (item.slide() == slide) {
                return item.value();
            }
        }
        return new byte[0];
    }
}
