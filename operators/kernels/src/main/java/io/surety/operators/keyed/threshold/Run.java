package io.surety.operators.keyed.threshold;

import io.surety.operators.keyed.aggregate.SlideValues;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The window's slides in (after, through], which share a band. With no band, a run may be of any length. */
final class Run {
    /** Asks a slide about [low, high]. */
    interface Search<T> {
        T between(SlideValues slide, long low, long high);
    }

    final long after;
    long through;

    /** In ascending order. These slides' readings of those values are counted in {@link Ties}, and are in no band. */
    List<Long> ties = List.of();

    @Nullable
    Band band;

    /** The share of the window that bands could hold when this one was loaded. */
    double share;

    /** Whether it has stopped growing. Until then it may take in more slides, or join its neighbours. */
    boolean settled;

    int slides;
    long searchWork;

    Run(long after, long through) {
        this.after = after;
        this.through = through;
    }

    /** Searches the values in (above, last], leaving out some ties, which are in ascending order. */
    static <T> List<T> search(SlideValues slide, long above, long last, List<Long> ties, Search<T> search) {
        List<T> found = new ArrayList<>();
        long done = above;
        for (long tie : ties) {
            if (tie > done && tie <= last) {
                if (tie - 1 > done) {
                    found.add(search.between(slide, done + 1, tie - 1));
                }
                done = tie;
            }
        }
        if (last > done) {
            found.add(search.between(slide, done + 1, last));
        }
        return found;
    }
}
