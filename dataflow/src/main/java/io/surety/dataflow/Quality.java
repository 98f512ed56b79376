package io.surety.dataflow;

import io.surety.protocol.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How good an operator's output is. A consumer's input is as good as the {@link #and} of what its sources say. A result's
 * label takes its extent and its failure from that fold, its rank error from its globals, and its coverage from row counts.
 *
 * @param through the output is there for the slides up to this one
 * @param rankError the proven bound on what missing readings can change; 0 if none can
 * @param withheld the keys that the output goes without
 * @param failures where the query fails. Of several at one slide, the first counts.
 */
public record Quality(long through, double rankError, List<HashRange> withheld, List<FailedSlides> failures) {
    /** That of no input at all, which leaves a fold as it is. */
    public static final Quality PERFECT = exact(Long.MAX_VALUE);

    /** Whatever a feed holds is exact. */
    public static Quality exact(long through) {
        return exact(through, List.of());
    }

    public static Quality exact(long through, List<FailedSlides> failures) {
        return new Quality(through, 0, List.of(), List.copyOf(failures));
    }

    /** Of what is made from this and another input. */
    public Quality and(Quality other) {
        return new Quality(
                Math.min(through, other.through),
                Math.max(rankError, other.rankError),
                Stream.concat(withheld.stream(), other.withheld.stream())
                        .distinct()
                        .toList(),
                Stream.concat(failures.stream(), other.failures.stream()).toList());
    }

    /** Of one source, which has said this and then more. */
    public Quality then(Quality later) {
        List<FailedSlides> runs = new ArrayList<>(failures);
        later.failures.forEach(run -> run.appendTo(runs));
        return new Quality(later.through, later.rankError, later.withheld, List.copyOf(runs));
    }

    /** Without what concerns only the slides up to one, which then count as there. */
    public Quality after(long slide) {
        return new Quality(
                Math.max(through, slide),
                rankError,
                withheld,
                failures.stream().filter(run -> run.through() > slide).toList());
    }
}
