package io.surety.operators.keyed.index;

import io.surety.platform.Disk;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One partition's index of one measure over windows of one length. It holds the periods that its readers' windows meet. */
final class ValueIndex {
    private static final int PERIODS_PER_WINDOW = 64;
    private static final int LEAST_PERIOD_SECONDS = 16;
    private static final int PERIODS_PER_FILE = 8;

    final int runEntries;
    Workspace workspace = new Workspace();

    private final Disk disk;
    private final String directory;
    private final long windowSeconds;
    private final long periodSeconds;
    private final Map<Long, Period> periods = new TreeMap<>();
    private final Map<String, IndexFile> files = new TreeMap<>();
    private final List<IndexReader> readers = new ArrayList<>();
    /** A fork takes from it the periods that end by {@link #sharedThrough}. */
    private @Nullable ValueIndex parent;

    private long sharedThrough;

    private long periodBytes;
    private int losses;
    private Set<String> lastUsed = Set.of();

    ValueIndex(Disk disk, String directory, long windowSeconds, int runEntries) {
        this.disk = disk;
        this.directory = directory;
        this.windowSeconds = windowSeconds;
        this.runEntries = runEntries;
        periodSeconds = Math.max(LEAST_PERIOD_SECONDS, Math.ceilDiv(windowSeconds, PERIODS_PER_WINDOW));
    }

    ValueIndex fork(String ownDirectory, long sameThrough) {
        ValueIndex fork = new ValueIndex(disk, ownDirectory, windowSeconds, runEntries);
        fork.parent = this;
        fork.sharedThrough = sameThrough;
        return fork;
    }

    void join(IndexReader reader) {
        if (parent != null) {
            parent.join(reader);
        }
        readers.add(reader);
    }

    /** The files stay when the last reader leaves, since a checkpoint may know them. */
    void leave(IndexReader reader) {
        if (readers.remove(reader) && readers.isEmpty()) {
            files.values().forEach(IndexFile::close);
            files.clear();
            periods.clear();
            periodBytes = 0;
            workspace = new Workspace();
        }
        if (parent != null) {
            parent.leave(reader);
            if (readers.isEmpty()) {
                disk.delete(directory);
            }
        }
    }

    boolean hasReaders() {
        return !readers.isEmpty();
    }

    Period periodOf(long slide) {
        if (parent != null && Math.ceilDiv(slide, periodSeconds) * periodSeconds <= sharedThrough) {
            return parent.periodOf(slide);
        }
        return periods.computeIfAbsent(Math.floorDiv(slide - 1, periodSeconds), number -> {
            IndexFile file = files.computeIfAbsent(
                    Long.toString(fileOf(slide)), name -> new IndexFile(disk, directory + "/" + name));
            return new Period(number * periodSeconds, (number + 1) * periodSeconds, file, this);
        });
    }

    /** A window that is still loading counts with all its length. */
    void dropUnused() {
        periods.values()
                .removeIf(period -> readers.stream()
                        .noneMatch(reader ->
                                period.through > reader.after() && period.after < reader.after() + windowSeconds));
        periodBytes = periods.values().stream().mapToLong(Period::heapBytes).sum();
        Set<String> used = new TreeSet<>();
        for (IndexReader reader : readers) {
            for (long file = fileOf(reader.after() + 1); file <= fileOf(reader.after() + windowSeconds); file++) {
                used.add(Long.toString(file));
            }
        }
        Set<String> unused = new TreeSet<>(used.equals(lastUsed) ? List.of() : disk.list(directory));
        lastUsed = used;
        unused.addAll(files.keySet());
        unused.removeAll(used);
        for (String name : unused) {
            IndexFile file = files.remove(name);
            if (file != null) {
                file.close();
            }
            disk.delete(directory + "/" + name);
        }
    }

    /** Each reader's share of the heap. */
    long sharedBytes() {
        return (workspace.heapBytes() + periodBytes) / Math.max(1, readers.size());
    }

    void periodGrew(long bytes) {
        periodBytes += bytes;
    }

    /** Rises whenever a layer is dropped. */
    int losses() {
        return parent == null ? losses : parent.losses();
    }

    void lostLayer() {
        losses++;
        if (parent != null) {
            parent.lostLayer();
        }
    }

    void write(ByteWriter out) {
        List<Period> over = periods.values().stream().filter(Period::isOver).toList();
        out.putVarint(periodSeconds).putVarint(over.size());
        over.forEach(period -> period.write(out.putSigned(period.through)));
    }

    void restore(ByteReader in) {
        if (in.getVarint() == periodSeconds) {
            for (int left = in.getCount(in.remaining()); left > 0; left--) {
                periodOf(in.getSigned()).restore(in);
            }
        }
    }

    private long fileOf(long slide) {
        return Math.floorDiv(slide - 1, periodSeconds * PERIODS_PER_FILE);
    }
}
