package io.surety.ingest;

import io.surety.ingest.Ruling.Finding;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Turns a ruling into verdicts, at the leader that replies. Here {@code i} numbers the ruling's unsaved rows. */
final class RulingReader {
    private final PartitionMachine machine;
    private final Details details;
    private final Ruling.Judged ruling;
    private final IntUnaryOperator requestRow;
    private final Verdicts.Builder verdicts;
    private final ReadingBatch unsaved;
    private final long[] timesMs;
    private final Long2ObjectSortedMap<IntArrayList> closed = new Long2ObjectAVLTreeMap<>();
    private final IntArrayList deferred = new IntArrayList();
    private final IntArrayList elsewhere = new IntArrayList();

    /** Gives every verdict that needs neither a block nor a loan. */
    RulingReader(
            PartitionMachine machine,
            Details details,
            Ruling.Judged ruling,
            IntUnaryOperator requestRow,
            Verdicts.Builder verdicts) {
        this.machine = machine;
        this.details = details;
        this.ruling = ruling;
        this.requestRow = requestRow;
        this.verdicts = verdicts;
        unsaved = ruling.unsaved();
        timesMs = unsaved.longs(unsaved.schema().timeColumn());
        for (int first = 0, end = 0; first < unsaved.size(); first = end) {
            do {
                end++;
            } while (end < unsaved.size() && sharesWording(end));
            takeRun(first, end);
        }
    }

    /**
     * Gives the rows of one closed slide their verdicts, and says whether there was such a slide left.
     *
     * @throws MissingSlidesException if its block awaits repair
     */
    boolean lookUpNextSlide() {
        if (closed.isEmpty()) {
            return false;
        }
        long slide = closed.firstLongKey();
        // The floor may have passed the slide since the ruling. It starts at the origin, before which nothing was
        // saved.
        boolean forgotten = slide <= machine.forgottenThrough(ruling.clockMs())
                || (slide <= machine.store().floor() && slide > machine.spec().origin());
        for (int i : closed.remove(slide).toIntArray()) {
            Verdict verdict = forgotten ? Verdict.LATE : lookUp(slide, i);
            String detail = switch (verdict) {
                case LATE -> forgotten ? details.forgotten : details.late;
                case CONFLICT -> details.conflict;
                default -> "";
            };
            give(i, i + 1, verdict, detail);
        }
        return true;
    }

    /** The request's rows that wait for a loan. */
    int[] deferredRows() {
        return deferred.intStream().map(this::requestRowOf).toArray();
    }

    /** The request's rows that another partition must judge. */
    IntStream rowsElsewhere() {
        return elsewhere.intStream().map(this::requestRowOf);
    }

    ReadingBatch deferredReadings() {
        return unsaved.select(deferred.toIntArray());
    }

    private boolean sharesWording(int i) {
        Finding finding = ruling.findings().get(i);
        return finding == ruling.findings().get(i - 1)
                && switch (finding) {
                    case BAD_VALUE -> false;
                    case FUTURE -> ruling.rows()[i] == ruling.rows()[i - 1] + 1 || timesMs[i] == timesMs[i - 1];
                    case CLOSED, OVER_RATE -> slideOf(i) == slideOf(i - 1);
                    default -> true;
                };
    }

    private void takeRun(int first, int end) {
        switch (ruling.findings().get(first)) {
            case DUPLICATE -> give(first, end, Verdict.DUPLICATE, "");
            case CONFLICT -> give(first, end, Verdict.CONFLICT, details.conflict);
            case FUTURE -> {
                LongSummaryStatistics times = Arrays.stream(timesMs, first, end).summaryStatistics();
                give(first, end, Verdict.FUTURE, details.future(times.getMin(), times.getMax(), ruling.clockMs()));
            }
            case OVER_RATE ->
                give(
                        first,
                        end,
                        Verdict.OVER_RATE,
                        details.overRate(machine.allowances().limit(slideOf(first))));
            case BAD_VALUE -> give(first, end, Verdict.INVALID, details.badValue(unsaved, first));
            case WRONG_PARTITION -> give(first, end, Verdict.INVALID, details.wrongPartition);
            case TOO_MANY_KEYS -> give(first, end, Verdict.INVALID, details.tooManyKeys);
            case CLOSED ->
                IntStream.range(first, end)
                        .forEach(closed.computeIfAbsent(slideOf(first), _ -> new IntArrayList())::add);
            case LATE -> give(first, end, Verdict.LATE, details.late);
            case ELSEWHERE -> IntStream.range(first, end).forEach(elsewhere::add);
            case DEFERRED -> IntStream.range(first, end).forEach(deferred::add);
            case NO_ROOM -> throw new IllegalStateException("rows with no room have no verdict");
        }
    }

    private Verdict lookUp(long slide, int i) {
        BlockStore store = machine.store();
        int id = store.keys().find(unsaved, i);
        if (id == HashKeyTable.ABSENT || store.keys().isAfterNewest(id, timesMs[i], unsaved.sequenceOf(i))) {
            return Verdict.LATE;
        }
        return Objects.requireNonNullElse(store.search(slide).compare(id, unsaved, i), Verdict.LATE);
    }

    private void give(int first, int end, Verdict verdict, String detail) {
        for (int i = first; i < end; i++) {
            verdicts.add(requestRowOf(i), verdict, detail);
        }
    }

    private int requestRowOf(int i) {
        return requestRow.applyAsInt(ruling.rows()[i]);
    }

    private long slideOf(int i) {
        return StreamSchema.slideOf(timesMs[i]);
    }
}
