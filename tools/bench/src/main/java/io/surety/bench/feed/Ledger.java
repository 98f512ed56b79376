package io.surety.bench.feed;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.reference.SavedLoads;
import io.surety.workload.Parcel;
import io.surety.workload.PlugStream;
import io.surety.workload.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;

/** What a cluster said it saved: a trace, less the readings whose every send was refused. Read it once all are answered. */
public final class Ledger implements Feeder.Listener, SavedLoads {
    private record Answer(Parcel parcel, BitSet refusedRows) {}

    private static final int[] NONE = {};

    private final Trace trace;
    private final LongToIntFunction plugsSent;

    /** By second, the resends and the parcels with refusals. Finding their readings waits until the timing is over. */
    private final Map<Long, List<Answer>> answers = new HashMap<>();

    /** By second, the ascending numbers of the readings that were not saved. */
    private final Map<Long, int[]> refused = new HashMap<>();

    public Ledger(Trace trace) {
        this(trace, _ -> trace.plugCount());
    }

    /** For a fleet of which only the first so many plugs are sent in each second. */
    public Ledger(Trace trace, LongToIntFunction plugsSent) {
        this.trace = trace;
        this.plugsSent = plugsSent;
    }

    /** The numbers of the readings that were not saved, by second, as {@link BitSet#toByteArray}. */
    public synchronized Map<Long, byte[]> refusals() {
        Map<Long, byte[]> refusals = new TreeMap<>();
        for (long second : answers.keySet()) {
            refusals.put(second, findRefused(second).toByteArray());
        }
        return refusals;
    }

    /** Takes over another ledger's {@link #refusals}. */
    public synchronized Ledger withRefusals(Map<Long, byte[]> refusals) {
        refusals.forEach((second, numbers) ->
                refused.put(second, BitSet.valueOf(numbers).stream().toArray()));
        return this;
    }

    @Override
    public synchronized void answered(Parcel parcel, Verdicts verdicts, long offerDelayMs, long delayMs) {
        BitSet refusedRows = new BitSet(0);
        for (Verdicts.Run run : verdicts.runs()) {
            if (run.verdict().refused()) {
                refusedRows.set(run.first(), run.last() + 1);
            }
        }
        if (!refusedRows.isEmpty() || parcel.resend()) {
            answers.computeIfAbsent(parcel.second(), _ -> new ArrayList<>()).add(new Answer(parcel, refusedRows));
            refused.remove(parcel.second());
        }
    }

    @Override
    public void visit(long second, int fromPlug, int toPlug, Visitor visitor) {
        int[] lost = refusedIn(second);
        int found = Arrays.binarySearch(lost, trace.firstNumber(fromPlug));
        int[] next = {found < 0 ? ~found : found};
        trace.visit(second, fromPlug, Math.min(toPlug, plugsSent.applyAsInt(second)), (plug, number, load) -> {
            if (next[0] < lost.length && lost[next[0]] == number) {
                next[0]++;
            } else {
                visitor.visit(plug, load);
            }
        });
    }

    @Override
    public int homeCount() {
        return trace.homeCount();
    }

    @Override
    public int firstPlug(int home) {
        return trace.firstPlug(home);
    }

    @Override
    public long firstSecond() {
        return trace.spec().startSecond();
    }

    @Override
    public int maxLoad() {
        return Trace.MAX_LOAD;
    }

    private synchronized int[] refusedIn(long second) {
        if (answers.containsKey(second)) {
            return refused.computeIfAbsent(
                    second, _ -> findRefused(second).stream().toArray());
        }
        return refused.getOrDefault(second, NONE);
    }

    private BitSet findRefused(long second) {
        BitSet atFirst = new BitSet();
        BitSet acceptedOnResend = new BitSet();
        ReadingBatch batch = new ReadingBatch(PlugStream.SCHEMA, 1024);
        for (Answer answer : answers.getOrDefault(second, List.of())) {
            Parcel parcel = answer.parcel();
            batch.truncate(0);
            int[] plugs = trace.addReadings(second, parcel.fromPlug(), parcel.toPlug(), batch);
            for (int row = 0, number = 0; row < batch.size(); row++) {
                number = row > 0 && plugs[row] == plugs[row - 1] ? number + 1 : trace.firstNumber(plugs[row]);
                if (answer.refusedRows().get(row) != parcel.resend()) {
                    (parcel.resend() ? acceptedOnResend : atFirst).set(number);
                }
            }
        }
        atFirst.andNot(acceptedOnResend);
        return atFirst;
    }
}
