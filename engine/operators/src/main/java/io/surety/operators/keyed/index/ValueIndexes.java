package io.surety.operators.keyed.index;

import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.platform.Disk;
import io.surety.query.Digest;
import io.surety.query.plan.Measure;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The value indexes at one replica of a partition, on its loop. Tasks that measure the same over equal windows share one. */
public final class ValueIndexes {
    /** Sorting and writing so many takes a millisecond or two, and they are all that a layer keeps on the heap. */
    private static final int RUN_ENTRIES = 100_000;

    private static final String FORKS = "-forks";

    private final Disk disk;
    private final String directory;
    private final int runEntries;
    private final Map<String, ValueIndex> byName = new TreeMap<>();
    private @Nullable List<QueryPlan> lastPlans;
    private @Nullable Set<Long> lastApart;
    private @Nullable ValueIndexes parent;
    private long sharedThrough;
    private int forks;

    public ValueIndexes(Disk disk, String directory) {
        this(disk, directory, RUN_ENTRIES);
    }

    public ValueIndexes(Disk disk, String directory, int runEntries) {
        this.disk = disk;
        this.directory = directory;
        this.runEntries = runEntries;
    }

    /** The reader must be closed. */
    public IndexReader open(WindowAggregation plan, Measure measure, WindowReadings window) {
        return new IndexReader(indexOf(nameOf(plan, measure), plan.windowSeconds()), window);
    }

    /** For blocks that differ from the partition's past a slide. Each lasts until its readers are closed. */
    public ValueIndexes fork(long sameThrough) {
        ValueIndexes fork = new ValueIndexes(disk, forksDirectory() + "/" + forks++, runEntries);
        fork.parent = this;
        fork.sharedThrough = sameThrough;
        return fork;
    }

    /** Indexes that one task has alone, since it is elsewhere in time than the others. */
    public ValueIndexes apartFor(long taskId) {
        return new ValueIndexes(disk, apartDirectory() + "/" + taskId, runEntries);
    }

    /** Deletes the indexes that were apart for any other tasks. Their readers must have been closed. */
    public void keepApartOnly(Set<Long> taskIds) {
        if (!taskIds.equals(lastApart)) {
            lastApart = taskIds;
            Set<String> kept = taskIds.stream()
                    .flatMap(id -> Stream.of(id.toString(), id + FORKS))
                    .collect(Collectors.toSet());
            disk.list(apartDirectory()).stream()
                    .filter(name -> !kept.contains(name))
                    .forEach(name -> disk.delete(apartDirectory() + "/" + name));
        }
    }

    private String apartDirectory() {
        return directory + "-apart";
    }

    private ValueIndex indexOf(String name, long windowSeconds) {
        return byName.computeIfAbsent(
                name,
                _ -> parent == null
                        ? new ValueIndex(disk, directory + "/" + name, windowSeconds, runEntries)
                        : parent.indexOf(name, windowSeconds).fork(directory + "-" + name, sharedThrough));
    }

    private String forksDirectory() {
        return directory + FORKS;
    }

    /** Deletes the indexes that none of these plans uses, once their readers have gone. */
    public void keepOnly(List<QueryPlan> plans) {
        if (plans.equals(lastPlans)) {
            return;
        }
        lastPlans = plans;
        if (forks == 0 && !disk.list(forksDirectory()).isEmpty()) {
            disk.delete(forksDirectory());
        }
        Set<String> unused = new TreeSet<>(disk.list(directory));
        unused.addAll(byName.keySet());
        unused.removeAll(plans.stream()
                .map(QueryPlan::keyed)
                .filter(Objects::nonNull)
                .flatMap(keyed -> keyed.windows().stream())
                .flatMap(window -> window.aggregates().stream()
                        .filter(aggregate -> aggregate.kind() == WindowAggregate.Kind.QUANTILE_EXCEEDS)
                        .map(aggregate -> nameOf(window, aggregate.measure())))
                .collect(Collectors.toSet()));
        for (String name : unused) {
            ValueIndex index = byName.get(name);
            if (index == null || !index.hasReaders()) {
                byName.remove(name);
                disk.delete(directory + "/" + name);
            } else {
                lastPlans = null;
            }
        }
    }

    private static String nameOf(WindowAggregation plan, Measure measure) {
        return plan.windowSeconds() + "-" + HexFormat.of().formatHex(Digest.of(plan.indexed(measure)));
    }
}
