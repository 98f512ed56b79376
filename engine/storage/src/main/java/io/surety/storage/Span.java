package io.surety.storage;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A run of slides, (after, through], with a value for each slide that has one. The other slides are known to be empty,
 * so a jump over idle years is one small span.
 */
public record Span(long after, long through, List<Item> items) {
    /** One slide's value. Items are in slide order. */
    public record Item(long slide, byte[] value) {}

    public static Span empty(long after, long through) {
        return new Span(after, through, List.of());
    }

    /** The part of this span within (from, to]. */
    public Span slice(long from, long to) {
        long start = Math.clamp(from, after, through);
        long end = Math.clamp(to, start, through);
        return new Span(
                start,
                end,
                items.stream()
                        .filter(item -> item.slide > start && item.slide <= end)
                        .toList());
    }

    boolean hasSameItems(Span other) {
        return items.size() == other.items.size()
                && IntStream.range(0, items.size())
                        .allMatch(i -> items.get(i).slide == other.items.get(i).slide
                                && Arrays.equals(items.get(i).value, other.items.get(i).value));
    }

    public void write(ByteWriter out) {
        out.putSigned(after).putVarint(through - after).putVarint(items.size());
        for (Item item : items) {
            out.putVarint(item.slide - after).putBytes(item.value);
        }
    }

    public static Span read(ByteReader in) {
        long after = in.getSigned();
        long through = after + in.getVarint();
        int count = in.getCount(in.remaining());
        List<Item> items = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            items.add(new Item(after + in.getVarint(), in.getBytes()));
        }
        return new Span(after, through, items);
    }
}
