package io.surety.cluster.range;

import io.surety.cluster.combine.CountsScope;
import io.surety.cluster.combine.OpenInputs;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.mesh.Async;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * What a value range has been told of the slides that are not yet in its ring. Any subset of the saved readings will do,
 * since the root counts the rest as missing. None of it ever enters the ring or a tree.
 */
final class OpenCounts {
    /** The most that one request asks about. */
    static final int MAX_SLIDES = 1_200;

    private static final long ASKER_LASTS_MS = 3_000;

    private final Clock clock;
    private final Loop loop;
    private final int range;
    private final OpenInputs inputs;
    private final List<LongSupplier> readers = new ArrayList<>();

    /** When the slides past each were last asked about. */
    private final NavigableMap<Long, Long> askedAtMs = new TreeMap<>();

    private CountsEntry counts;
    private long layouts;

    OpenCounts(NodeServices services, Loop loop, StreamEntry stream, CountsEntry counts, int range) {
        this.clock = services.links().platform().clock();
        this.loop = loop;
        this.inputs = new OpenInputs(services, loop, new CountsScope(stream.id(), counts.id(), HashRange.ALL));
        this.counts = counts;
        this.range = range;
    }

    /** Forgets what it has of the slides whose boundaries have changed. */
    void follow(CountsEntry current) {
        if (current.movedAfter() != counts.movedAfter()) {
            inputs.forget(slide -> !sameLayout(counts, current, slide));
            layouts++;
        }
        counts = current;
    }

    /** How often the boundaries have changed. */
    long layouts() {
        return layouts;
    }

    /** Keeps the open slides past the one that a reader names, however old they are. */
    void keepFor(LongSupplier reader) {
        readers.add(reader);
    }

    void release(LongSupplier reader) {
        readers.remove(reader);
    }

    /** Where the layout starts by which a slide is sliced here. */
    long layoutAt(long slide) {
        return counts.layoutAt(slide)
                .orElseThrow(() -> SuretyException.unavailable("slide " + slide + " is long closed"))
                .after();
    }

    /** Finds out what has changed in (after, through], as far as it can in a short while. */
    CompletableFuture<List<Boolean>> refresh(long after, long through) {
        long nowMs = clock.monotonicMs();
        askedAtMs.values().removeIf(atMs -> nowMs - atMs > ASKER_LASTS_MS);
        askedAtMs.put(after, nowMs);
        long unasked = Math.max(askedAtMs.firstKey(), through - MAX_SLIDES);
        dropThrough(readers.stream().mapToLong(LongSupplier::getAsLong).reduce(unasked, Math::min));
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (long from = after; from < through; ) {
            CountsEntry.Layout layout = counts.layoutAt(from + 1).orElseThrow();
            answers.addAll(inputs.refresh(
                    from, Math.min(through, layout.through()), layout.values().get(range)));
            from = layout.through();
        }
        return Async.all(loop, answers);
    }

    private static boolean sameLayout(CountsEntry one, CountsEntry other, long slide) {
        return one.layoutAt(slide)
                .map(CountsEntry.Layout::after)
                .equals(other.layoutAt(slide).map(CountsEntry.Layout::after));
    }

    List<Span.Item> between(long after, long through) {
        List<Span.Item> items = new ArrayList<>();
        for (long slide = after + 1; slide <= through; slide++) {
            for (byte[] part : countsOf(slide)) {
                items.add(new Span.Item(slide, part));
            }
        }
        return items;
    }

    List<byte[]> countsOf(long slide) {
        return inputs.countsOf(slide);
    }

    void dropThrough(long last) {
        inputs.forgetThrough(last);
    }
}
