package io.surety.cluster.services;

import io.surety.mesh.Codec;
import java.util.List;

/** The results in (after, through] fail, for one cause. */
public record FailedSlides(long after, long through, String cause) {
    static final Codec<List<FailedSlides>> LIST = new Codec<FailedSlides>(
                    (out, run) ->
                            out.putSigned(run.after).putSigned(run.through).putString(run.cause),
                    in -> new FailedSlides(in.getSigned(), in.getSigned(), in.getString()))
            .list();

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
