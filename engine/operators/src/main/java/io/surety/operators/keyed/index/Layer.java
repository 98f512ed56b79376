package io.surety.operators.keyed.index;

import io.surety.operators.keyed.aggregate.Bookmark;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Every reading with one of some values, from just past a slide up to a bookmark. */
final class Layer {
    final ValueSet values;
    final long after;
    final List<Run> runs = new ArrayList<>();
    Bookmark bookmark;

    private Entries recent = new Entries();
    private Places places = new Places(0, 0);
    private long runBytes;

    Layer(ValueSet values, long after) {
        this.values = values;
        this.after = after;
        bookmark = Bookmark.after(after);
    }

    /** Returns how many entries that made it write. */
    int add(long slide, int idLimit, GroupedValues readings, int runEntries, IndexFile file, Workspace workspace) {
        int written = recent.size() >= runEntries || !places.fit(slide, idLimit) ? flush(file, workspace) : 0;
        if (recent.size() == 0) {
            places = Places.from(slide, idLimit);
            recent.takeIfRoomier(workspace.idle);
        }
        for (ValueSet.Range range : values.ranges()) {
            recent.add(readings, range, (int) places.startOf(slide), workspace);
        }
        return written;
    }

    /** Once no more will be added. Returns how many entries it wrote. */
    int finish(IndexFile file, Workspace workspace) {
        int written = flush(file, workspace);
        workspace.idle.takeIfRoomier(recent);
        recent = new Entries();
        return written;
    }

    /** Searches the entries that are in no run yet, and returns how many those are. */
    int findRecent(ValueSet.Range range, Finds finds, Workspace workspace) {
        if (recent.size() > 0) {
            recent.find(range, places, finds, workspace);
        }
        return recent.size();
    }

    long heapBytes() {
        return runBytes + recent.heapBytes();
    }

    private int flush(IndexFile file, Workspace workspace) {
        int size = recent.size();
        if (size > 0) {
            keep(recent.toRun(file, places, workspace));
        }
        return size;
    }

    private void keep(Run run) {
        runs.add(run);
        runBytes += run.heapBytes();
    }

    /** Of a finished layer. */
    void write(ByteWriter out) {
        values.write(out);
        out.putSigned(after).putVarint(runs.size());
        runs.forEach(run -> run.address().write(out));
    }

    static Layer read(ByteReader in, IndexFile file, long through) {
        Layer layer = new Layer(ValueSet.read(in), in.getSigned());
        layer.bookmark = Bookmark.after(through);
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            layer.keep(new Run(file, Run.Address.read(in)));
        }
        return layer;
    }
}
