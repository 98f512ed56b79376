package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The open slides for which a row has been refused as `future`, and past a bound, some others too. Replicated. */
final class FutureRefusals {
    private static final int MAX_RUNS = 64;

    /** The last slide of each run, by its first. */
    private final NavigableMap<Long, Long> runs = new TreeMap<>();

    private long unknownUpToMs = Long.MIN_VALUE;

    /** A child does not know what its parent has refused until now. */
    void inherit(long clockMs) {
        unknownUpToMs = Math.max(unknownUpToMs, clockMs);
    }

    /** Whether a row of a slide may have been refused since a time. */
    boolean mayInclude(long slide, long sinceMs) {
        return (unknownUpToMs != Long.MIN_VALUE && sinceMs <= unknownUpToMs) || inRun(slide);
    }

    private boolean inRun(long slide) {
        Map.Entry<Long, Long> run = runs.floorEntry(slide);
        return run != null && slide <= run.getValue();
    }

    void add(long slide) {
        if (!inRun(slide)) {
            runs.put(slide, slide);
            if (runs.size() > MAX_RUNS) {
                long last = runs.pollLastEntry().getValue();
                runs.put(runs.lastKey(), last);
            }
        }
    }

    void forgetThrough(long closed) {
        while (!runs.isEmpty() && runs.firstEntry().getValue() <= closed) {
            runs.pollFirstEntry();
        }
    }

    void write(ByteWriter out) {
        out.putSigned(unknownUpToMs).putVarint(runs.size());
        runs.forEach((first, last) -> out.putSigned(first).putSigned(last));
    }

    void restore(ByteReader in, int version) {
        runs.clear();
        unknownUpToMs = Long.MIN_VALUE;
        if (version >= Formats.SETTLED_TERMS) {
            unknownUpToMs = in.getSigned();
            for (int left = in.getCount(MAX_RUNS); left > 0; left--) {
                runs.put(in.getSigned(), in.getSigned());
            }
        }
    }
}
