package io.surety.storage;

import io.surety.platform.Disk;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of a log's files: finding, starting, forcing, sealing and deleting them. */
final class Segments {
    private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})_(-?\\d{1,19})\\.slides");

    /** An empty file, which says that the segments with lower numbers count only up to a slide. */
    private static final Pattern CUT_NAME = Pattern.compile("(\\d{1,18})_(-?\\d{1,19})\\.cut");

    /** Enough for the head of the log and a few holes that are being filled. */
    private static final int MAX_GROWING = 4;

    /** So many full segments' indexes stay on the heap: those at both ends of a few windows. */
    private static final int LOADED_INDEXES = 8;

    private record Found(long sequence, String path, SegmentFormat.Contents contents) {}

    private record Cut(long sequence, long slide, String path) {}

    private final String directory;
    private final Loop loop;
    private final SegmentLimits limits;
    private final OpenFiles files;
    private final LoadedIndexes loaded;
    private final NavigableMap<Long, Segment> bySequence = new TreeMap<>();
    private final SequencedSet<Segment> growingByLastUse = new LinkedHashSet<>();
    private final Set<Segment> unforced = new LinkedHashSet<>();
    private final List<Cut> cuts = new ArrayList<>();
    private CompletableFuture<Void> startedForces = CompletableFuture.completedFuture(null);
    private long nextSequence;

    Segments(Disk disk, String directory, Loop loop, SegmentLimits limits) {
        this.directory = directory;
        this.loop = loop;
        this.limits = limits;
        this.files = new OpenFiles(disk);
        this.loaded = new LoadedIndexes(LOADED_INDEXES * Math.min(limits.maxSlides(), Integer.MAX_VALUE));
        try {
            // All files are inspected first, so that a log from a newer release is refused untouched.
            inspect(disk.list(directory)).forEach(this::adopt);
            cuts.forEach(this::secure);
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    /** The paths of a log's files, by their numbers. */
    static SortedMap<Long, String> pathsIn(Disk disk, String directory) {
        SortedMap<Long, String> paths = new TreeMap<>();
        disk.list(directory).stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .forEach(name -> paths.put(Long.valueOf(name.group(1)), directory + "/" + name.group()));
        return paths;
    }

    private List<Found> inspect(List<String> names) {
        List<Found> found = new ArrayList<>();
        for (String name : names) {
            Matcher cut = CUT_NAME.matcher(name);
            if (cut.matches()) {
                cuts.add(new Cut(Long.parseLong(cut.group(1)), Long.parseLong(cut.group(2)), directory + "/" + name));
            }
            Matcher parts = NAME.matcher(name);
            if (parts.matches()) {
                String path = directory + "/" + name;
                long sequence = Long.parseLong(parts.group(1));
                long after = Long.parseLong(parts.group(2));
                SegmentFormat.Contents contents = SegmentFormat.inspect(path, files.get(path), after);
                if (contents.sealed()) {
                    loaded.used(contents.index());
                }
                found.add(new Found(sequence, path, contents));
            }
        }
        found.sort(Comparator.comparingLong(Found::sequence));
        return found;
    }

    private void adopt(Found found) {
        // Power loss can bring back a deleted file whose number was used again, so numbers are made distinct here.
        long sequence = Math.max(nextSequence, found.sequence);
        nextSequence = sequence + 1;
        int usableBytes = found.contents.usableBytes();
        long lostBytes = files.get(found.path).size() - usableBytes;
        if (lostBytes > 0) {
            LOG.warn("Dropping {} torn or damaged bytes at the end of {}", lostBytes, found.path);
            files.get(found.path).truncate(usableBytes);
        }
        if (usableBytes == 0) {
            files.delete(found.path);
            return;
        }
        Segment segment = new Segment(sequence, found.path, files, loop, loaded, found.contents);
        cuts.stream().filter(cut -> cut.sequence > found.sequence).forEach(cut -> segment.cutAfter(cut.slide));
        bySequence.put(sequence, segment);
        if (!found.contents.sealed()) {
            // A killed process may have left this in the page cache alone.
            changed(segment);
        }
    }

    /** No segment is changed, so a crash leaves either all that was held or what the cut keeps. */
    void cutAfter(long slide) {
        long sequence = nextSequence;
        Cut cut = new Cut(sequence, slide, directory + "/" + sequence + "_" + slide + ".cut");
        bySequence.values().forEach(segment -> segment.cutAfter(slide));
        cuts.add(cut);
        secure(cut);
    }

    private void secure(Cut cut) {
        nextSequence = Math.max(nextSequence, cut.sequence + 1);
        startedForces =
                CompletableFuture.allOf(startedForces, files.get(cut.path).force());
    }

    void markDamaged(Segment segment, long slide) {
        if (segment.markDamaged(slide)) {
            unforced.add(segment);
        }
    }

    List<Segment> newestFirst() {
        return List.copyOf(bySequence.descendingMap().values());
    }

    /** Writes the start of a span, or all of it, and returns the segment that now ends with what was written. */
    Segment append(Span span) {
        Segment segment = growingByLastUse.reversed().stream()
                .filter(candidate -> !candidate.isCut())
                .filter(candidate -> candidate.index().through() == span.after() && !shadowed(candidate, span))
                .findFirst()
                .orElseGet(() -> start(span.after()));
        segment.append(span, limits);
        bySequence.put(segment.sequence(), segment);
        changed(segment);
        return segment;
    }

    /** Where files overlap, the newest is believed. So a repair must go into a newer file than the damage. */
    private boolean shadowed(Segment segment, Span span) {
        return bySequence.tailMap(segment.sequence(), false).values().stream()
                .map(Segment::index)
                .anyMatch(newer -> newer.after() < span.through() && newer.through() > span.after());
    }

    private Segment start(long after) {
        long sequence = nextSequence++;
        String path = directory + "/" + sequence + "_" + after + ".slides";
        return new Segment(sequence, path, files, loop, loaded, SegmentFormat.Contents.empty(after));
    }

    private void changed(Segment segment) {
        unforced.add(segment);
        growingByLastUse.addLast(segment);
        if (segment.isFull(limits)) {
            seal(segment);
        } else if (growingByLastUse.size() > MAX_GROWING) {
            seal(growingByLastUse.getFirst());
        }
    }

    private void seal(Segment segment) {
        growingByLastUse.remove(segment);
        unforced.remove(segment);
        loop.when(startForce(segment), unused -> {
            if (!files.closed() && bySequence.containsKey(segment.sequence())) {
                segment.writeFooter();
            }
        });
    }

    /** Completes on any thread. After one failure it always fails, since a second fsync proves nothing. */
    CompletableFuture<Void> force() {
        for (Segment segment : unforced) {
            var unused = startForce(segment);
        }
        unforced.clear();
        return startedForces;
    }

    private CompletableFuture<Void> startForce(Segment segment) {
        startedForces = CompletableFuture.allOf(startedForces, segment.force());
        return startedForces;
    }

    /** Ends the growing segments that have so many bytes up to a slide, so that they can be deleted once all is past. */
    void endExpiring(long slide, int leastBytes) {
        for (Segment segment : List.copyOf(growingByLastUse)) {
            int expired = segment.index().countThrough(slide);
            if (expired > 0 && segment.index().endPosition(expired - 1) >= leastBytes) {
                seal(segment);
            }
        }
    }

    /** Deletes the segments that end at or before a slide, and returns them. */
    List<Segment> dropThrough(long slide) {
        List<Segment> dropped = bySequence.values().stream()
                .filter(segment -> segment.index().through() <= slide)
                .toList();
        for (Segment segment : dropped) {
            bySequence.remove(segment.sequence());
            growingByLastUse.remove(segment);
            unforced.remove(segment);
            loaded.forget(segment.index());
            files.delete(segment.path());
        }
        for (Cut cut : List.copyOf(cuts)) {
            if (bySequence.headMap(cut.sequence).isEmpty()) {
                cuts.remove(cut);
                files.delete(cut.path);
            }
        }
        return dropped;
    }

    long indexBytes() {
        return bySequence.values().stream()
                .mapToLong(segment -> segment.index().heapBytes())
                .sum();
    }

    long diskBytes() {
        return bySequence.values().stream().mapToLong(Segment::sizeBytes).sum();
    }

    void close() {
        files.close();
    }
}
