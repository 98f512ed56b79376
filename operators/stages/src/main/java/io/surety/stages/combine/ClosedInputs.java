package io.surety.stages.combine;

import io.surety.dataflow.Input;
import io.surety.dataflow.Operator;
import io.surety.dataflow.Quality;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import io.surety.stages.tree.Branch;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Pulls closed slides' counts from the branches of a scope, for a range owner or a combiner. The
 * branches hold each key once, and each is asked only for what follows its last answer, so nothing can count twice.
 */
public final class ClosedInputs {

    /** Merging this much takes some ten milliseconds. A single slide may be more. */
    private static final int BYTES_PER_SLICE = 1 << 20;

    private final Operator.Context context;
    private final Sources sources;
    private List<Branch> branches = List.of();
    private ValueRange range = ValueRange.ALL;
    private Map<Branch, Input> inputs = new LinkedHashMap<>();

    /** Where the counts are. */
    public interface Sources {
        /** Empty if none are known. A partition that was split has no slide past its fence. */
        List<Branch> branchesAt(long slide);

        CompletableFuture<Span> read(Loop loop, Branch branch, ValueRange range, long after);
    }

    /** Hears of each slide that is merged. */
    public interface Observer {
        void merged(long slide, List<byte[]> parts, byte[] whole);
    }

    public ClosedInputs(Operator.Context context, Sources sources) {
        this.context = context;
        this.sources = sources;
    }

    /** Asks each branch that has yet to answer for the slide past this one, and says what they all come to so far. */
    public Quality pull(long after, ValueRange wanted) {
        follow(after, wanted);
        inputs.values().forEach(input -> input.past(after));
        return inputs.values().stream().map(Input::quality).reduce(Quality::and).orElse(Quality.exact(after));
    }

    /** The merged counts of the next slides up to a limit, as far as they can be {@link #pull}ed now. */
    public Span merge(long after, long limit, ValueRange wanted, Observer observer) {
        Quality all = pull(after, wanted).and(Quality.exact(limit));
        if (all.through() <= after) {
            return Span.empty(after, after);
        }
        SortedMap<Long, List<byte[]>> parts = new TreeMap<>();
        for (Input input : inputs.values()) {
            for (Span.Item item : input.past(after).slice(after, all.through()).items()) {
                parts.computeIfAbsent(item.slide(), _ -> new ArrayList<>()).add(item.value());
            }
        }
        List<Span.Item> items = new ArrayList<>();
        long bytes = 0;
        for (Map.Entry<Long, List<byte[]>> slide : parts.entrySet()) {
            if (bytes >= BYTES_PER_SLICE) {
                return new Span(after, slide.getKey() - 1, items);
            }
            items.add(new Span.Item(slide.getKey(), SlideCounts.merge(slide.getValue())));
            observer.merged(slide.getKey(), slide.getValue(), items.getLast().value());
            bytes += slide.getValue().stream().mapToLong(part -> part.length).sum();
        }
        return new Span(after, all.through(), items);
    }

    public long heapBytes() {
        return inputs.values().stream().mapToLong(Input::heapBytes).sum();
    }

    void close() {
        inputs.values().forEach(Input::close);
    }

    /** Turns to the partitions that hold the next slide.  */
    private void follow(long after, ValueRange wanted) {
        List<Branch> current = sources.branchesAt(after + 1);
        if (!wanted.equals(range)) {
            close();
            range = wanted;
        }
        if (!current.equals(branches)) {
            branches = current;
            Map<Branch, Input> kept = new LinkedHashMap<>();
            for (Branch branch : branches) {
                kept.put(
                        branch,
                        Objects.requireNonNullElseGet(
                                inputs.remove(branch),
                                () -> context.input(slide -> sources.read(context, branch, range, slide)
                                        .thenApply(Input.Delivery::exact))));
            }
            close();
            inputs = kept;
        }
    }
}
