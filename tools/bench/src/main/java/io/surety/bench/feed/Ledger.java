package io.surety.bench.feed;

import io.surety.protocol.Verdicts;
import io.surety.reference.SavedLoads;
import io.surety.workload.Parcel;
import io.surety.workload.Trace;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/** What a cluster said it saved: a trace, less the readings whose every send was refused. Read it once all are answered. */
public final class Ledger implements Feeder.Listener, SavedLoads {
    private final Trace trace;
    private final LongToIntFunction plugsSent;
    // Both by second, then by plug.
    private final Map<Long, BitSet> refusedAtFirst = new HashMap<>();
    private final Map<Long, BitSet> acceptedOnResend = new HashMap<>();

    public Ledger(Trace trace) {
        this(trace, _ -> trace.plugCount());
    }

    /** For a fleet of which only the first so many plugs are sent in each second. */
    public Ledger(Trace trace, LongToIntFunction plugsSent) {
        this.trace = trace;
        this.plugsSent = plugsSent;
    }

    /** The plugs whose readings were not saved, by second, as {@link BitSet#toByteArray}. */
    public synchronized Map<Long, byte[]> refusals() {
        Map<Long, byte[]> refusals = new TreeMap<>();
        refusedAtFirst.forEach((second, plugs) -> {
            BitSet refused = (BitSet) plugs.clone();
            refused.andNot(acceptedOnResend.getOrDefault(second, new BitSet()));
            refusals.put(second, refused.toByteArray());
        });
        return refusals;
    }

    /** Takes over another ledger's {@link #refusals}. */
    public synchronized Ledger withRefusals(Map<Long, byte[]> refusals) {
        refusals.forEach((second, plugs) -> refusedAtFirst.put(second, BitSet.valueOf(plugs)));
        return this;
    }

    @Override
    public synchronized void answered(Parcel parcel, Verdicts verdicts, long delayMs) {
        BitSet refusedRows = new BitSet();
        verdicts.runs().stream()
                .filter(run -> run.verdict().refused())
                .forEach(run -> refusedRows.set(run.first(), run.last() + 1));
        if (refusedRows.isEmpty() && !parcel.resend()) {
            return;
        }
        int[] loads = new int[parcel.toPlug() - parcel.fromPlug()];
        trace.loads(parcel.second(), parcel.fromPlug(), parcel.toPlug(), loads);
        int[] plugOfRow = IntStream.of(trace.sendingOrder(parcel.second(), parcel.fromPlug(), parcel.toPlug()))
                .filter(plug -> loads[plug - parcel.fromPlug()] != Trace.SILENT)
                .toArray();
        BitSet noted = (parcel.resend() ? acceptedOnResend : refusedAtFirst)
                .computeIfAbsent(parcel.second(), _ -> new BitSet());
        IntStream.range(0, plugOfRow.length)
                .filter(row -> refusedRows.get(row) != parcel.resend())
                .forEach(row -> noted.set(plugOfRow[row]));
    }

    @Override
    public void loads(long second, int fromPlug, int toPlug, int[] into) {
        trace.loads(second, fromPlug, toPlug, into);
        Arrays.fill(
                into, Math.clamp(plugsSent.applyAsInt(second), fromPlug, toPlug) - fromPlug, toPlug - fromPlug, NONE);
        BitSet refused = refusedAtFirst.get(second);
        if (refused != null) {
            BitSet accepted = acceptedOnResend.get(second);
            for (int plug = fromPlug; plug < toPlug; plug++) {
                if (refused.get(plug) && (accepted == null || !accepted.get(plug))) {
                    into[plug - fromPlug] = NONE;
                }
            }
        }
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
}
