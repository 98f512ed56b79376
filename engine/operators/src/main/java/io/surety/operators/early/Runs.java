package io.surety.operators.early;

import io.surety.operators.Globals;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.keyed.OutOfRoomException;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.storage.block.EarlyBlocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A task's operators at a partition that holds seconds. The exact ones take in each block as it closes, however late, so that they
 * can carry on when the hold ends. Meanwhile the rows come from a fork of them, over a view without the silent homes. When some
 * homes are to return, another fork reads the held slides again in the background.
 */
public final class Runs {
    /** Operators that make no rows follow the globals this often, so that their thresholds never have far to go. */
    private static final int SLIDES_BETWEEN_MOVES = 8;
    /** A fork that has not been used for so many results is only a burden. */
    private static final int MOST_RESULTS_UNUSED = 32;

    private static final class Run {
        final KeyedOperators operators;
        final EarlyBlocks.@Nullable Silence silence;
        long movedAt;

        Run(KeyedOperators operators, EarlyBlocks.@Nullable Silence silence, long movedAt) {
            this.operators = operators;
            this.silence = silence;
            this.movedAt = movedAt;
        }
    }

    private final Run exact;
    private final EarlyBlocks blocks;
    private final ValueIndexes indexes;
    private final long origin;
    private final LongPredicate mayHold;
    /** The one in use, and perhaps the next. */
    private final List<Run> forks = new ArrayList<>();

    private int resultsUnused;

    public Runs(KeyedOperators exact, EarlyBlocks blocks, ValueIndexes indexes, long origin, LongPredicate mayHold) {
        this.exact = new Run(exact, null, origin);
        this.blocks = blocks;
        this.indexes = indexes;
        this.origin = origin;
        this.mayHold = mayHold;
    }

    /** Works towards operators that have begun on a result, and returns them once they have. */
    @Nullable
    KeyedOperators begin(Proposal result, EarlyBlocks.@Nullable Silence silence, long closedThrough) {
        Run run = silence == null ? exact : forkFor(silence);
        if (run == null && closedThrough >= result.windowEnd()) {
            run = exact;
        }
        if (silence != null) {
            dropUnless(fork -> silence.equals(fork.silence) || Objects.equals(fork.silence, blocks.newestSilence()));
        }
        if (run == null) {
            fork(Objects.requireNonNull(silence), result.windowEnd(), result.globals(), closedThrough);
            return null;
        }
        if (!run.operators.settle()) {
            return null;
        }
        resultsUnused = run == exact ? resultsUnused + 1 : 0;
        if (run == exact && (resultsUnused > MOST_RESULTS_UNUSED || blocks.newestSilence() == null)) {
            close();
        }
        run.operators.skipTo(result.windowEnd(), result.globals());
        run.movedAt = result.windowEnd();
        return run.operators;
    }

    /** Does some work towards the next result at all but those that are busy with it, and says whether more is waiting. */
    boolean follow(long windowEnd, Globals last, long closedThrough, @Nullable KeyedOperators busy) {
        for (Run run : all().toList()) {
            if (run.operators == busy) {
                continue;
            }
            if (run.operators.prepareFor(windowEnd)) {
                return true;
            }
            if (windowEnd - run.movedAt > SLIDES_BETWEEN_MOVES) {
                run.operators.skipTo(windowEnd, last);
                run.movedAt = windowEnd;
                return true;
            }
        }
        EarlyBlocks.Silence next = blocks.newestSilence();
        if (next == null || forks.size() != 1 || forkFor(next) != null) {
            return false;
        }
        fork(next, windowEnd, last, closedThrough);
        return true;
    }

    boolean hasForks() {
        return !forks.isEmpty();
    }

    long heapBytes() {
        return all().mapToLong(run -> run.operators.heapBytes()).sum();
    }

    /** Drops the forks. */
    void close() {
        dropUnless(_ -> false);
    }

    private Stream<Run> all() {
        return Stream.concat(forks.stream(), Stream.of(exact));
    }

    private @Nullable Run forkFor(EarlyBlocks.Silence silence) {
        return forks.stream()
                .filter(fork -> silence.equals(fork.silence))
                .findFirst()
                .orElse(null);
    }

    private void fork(EarlyBlocks.Silence silence, long windowEnd, Globals globals, long closedThrough) {
        if (!mayHold.test(heapBytes() + exact.operators.heapBytes())) {
            throw new OutOfRoomException();
        }
        KeyedOperators fork =
                exact.operators.fork(silence.newView(), indexes.fork(closedThrough), origin, windowEnd, globals);
        if (fork != null) {
            forks.add(new Run(fork, silence, windowEnd));
            fork.growOnlyIf(bytes -> mayHold.test(heapBytes() - fork.heapBytes() + bytes));
        }
    }

    private void dropUnless(Predicate<Run> wanted) {
        for (Run fork : List.copyOf(forks)) {
            if (!wanted.test(fork)) {
                forks.remove(fork);
                fork.operators.close();
            }
        }
    }
}
