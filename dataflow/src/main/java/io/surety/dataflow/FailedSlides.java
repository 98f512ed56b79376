package io.surety.dataflow;

import java.util.List;

/** The results in (after, through] fail, for one cause. */
public record FailedSlides(long after, long through, String cause) {

    public boolean contains(long slide) {
        return slide > after && slide <= through;
    }

    /** Adds this to some earlier runs, as a part of the last if it only goes on from there. */
    public void appendTo(List<FailedSlides> runs) {
        boolean goesOn = !runs.isEmpty()
                && runs.getLast().through == after
                && runs.getLast().cause.equals(cause);
        runs.add(goesOn ? new FailedSlides(runs.removeLast().after, through, cause) : this);
    }
}
