package io.surety.cluster.services;

import io.surety.mesh.Codec;
import java.util.List;
import java.util.SortedMap;

/**
 * The globals that an inner task's gather has counted from rows, by name and as JSON. They hold for its results from the
 * end of the run before, and go in their headers, from which a reader's root copies them.
 */
public record Summarised(long through, SortedMap<String, String> globals) {
    /** A gather makes no more runs ahead of the root than this, and the root asks for none while it has as many. */
    public static final int MOST_AHEAD = 1_024;

    private static final Codec<SortedMap<String, String>> GLOBALS = Codec.STRING.mapTo(Codec.STRING);

    static final Codec<List<Summarised>> LIST = new Codec<Summarised>(
                    (out, run) -> GLOBALS.write(out.putSigned(run.through), run.globals),
                    in -> new Summarised(in.getSigned(), GLOBALS.read(in)))
            .list();

    /** Adds this to the earlier runs, in place of the last if that has the same values. */
    public void appendTo(List<Summarised> runs) {
        if (!runs.isEmpty() && runs.getLast().globals.equals(globals)) {
            runs.removeLast();
        }
        runs.add(this);
    }
}
