package io.surety.operators.graph;

import io.surety.operators.counts.SlideCounts;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;

/** A value range's counts for each slide, from those of all partitions. */
public final class CountsMerge implements Operator {
    /** Hears what each slide was merged from. */
    public interface Listener {
        void merged(long slide, List<byte[]> parts, byte[] counts);
    }

    private final Listener listener;
    private long position;

    public CountsMerge(Listener listener, Start start) {
        this.listener = listener;
        this.position = start.position();
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        Delivery counts = in.past(0, position);
        if (counts == null) {
            return false;
        }
        List<Span.Item> merged = new ArrayList<>();
        counts.bySlide().forEach((slide, parts) -> {
            merged.add(new Span.Item(slide, SlideCounts.merge(parts)));
            listener.merged(slide, parts, merged.getLast().value());
        });
        position = counts.through();
        out.emit(new Span(counts.after(), position, merged));
        return in.past(0, position) != null;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long heapBytes() {
        return 0;
    }
}
