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

    boolean mayInclude(long slide) {
        Map.Entry<Long, Long> run = runs.floorEntry(slide);
        return run != null && slide <= run.getValue();
    }

    void add(long slide) {
        if (!mayInclude(slide)) {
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
        Formats.writeMap(out, runs);
    }

    void restore(ByteReader in, int version) {
        runs.clear();
        if (version >= Formats.SETTLED_TERMS) {
            Formats.readMap(in, runs);
        }
    }
}
