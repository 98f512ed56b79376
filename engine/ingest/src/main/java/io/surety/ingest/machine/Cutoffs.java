package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Stamp;
import io.surety.ingest.Terms;
import io.surety.ingest.Timetable;
import io.surety.ingest.Timing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.Objects;

/** Which readings are too late or too early for a partition. No change of timing takes back a refusal. Replicated. */
final class Cutoffs {
    private final Timing first;
    private final long origin;
    private final FutureRefusals refusals = new FutureRefusals();
    private Timetable timetable;
    private List<Terms> terms = List.of();
    private boolean wallClock;

    private long liveFrom = Long.MIN_VALUE;

    private long lateThrough;
    private long forgottenThrough = Long.MIN_VALUE;

    /** No slide up to this one is held once it is due. It is past lateThrough while slides of a longer lateness are open. */
    private long newestLate = Long.MIN_VALUE;

    /** Whether the entry that is being applied predates {@link Formats#SETTLED_TERMS}, and must give what it gave then. */
    private boolean oldRules;

    /** By the old rules, a batch that reached the cluster before this time is held to the shorter ahead. */
    private long aheadRaisedAtMs = Long.MIN_VALUE;

    private long shorterAheadMs;

    Cutoffs(PartitionSpec spec) {
        first = Timing.of(spec.schema(), null);
        timetable = new Timetable(first, List.of(), false);
        origin = spec.origin();
        lateThrough = origin;
    }

    Timetable timetable() {
        return timetable;
    }

    Timing timing() {
        return timetable.timing();
    }

    /** Whether the clock is manual, by entries that note it. */
    boolean isBackfilling() {
        return liveFrom == Long.MAX_VALUE;
    }

    boolean isLiveWithoutOutage() {
        return wallClock && timing().outage() == null;
    }

    /** Whether slides have closed under a manual clock, and only by entries that are too old to note it. */
    boolean hasOldBackfill(long closedThrough) {
        return !wallClock && !isBackfilling() && closedThrough > origin;
    }

    /** The slide in which a manual clock became the wall's: Long.MAX_VALUE until then, and Long.MIN_VALUE if it never was manual. */
    long liveFrom() {
        return liveFrom;
    }

    /** Call it as each entry begins. */
    void follow(int version, List<Terms> known, boolean wall, long clockMs, long closedThrough) {
        oldRules = version < Formats.SETTLED_TERMS;
        refusals.forgetThrough(closedThrough);
        if (!oldRules && !wallClock) {
            boolean wasManual = isBackfilling() || hasOldBackfill(closedThrough);
            liveFrom = !wall ? Long.MAX_VALUE : wasManual ? StreamSchema.slideOf(clockMs) : liveFrom;
        }
        if (!Terms.isNewer(known, terms) && (wallClock || !wall)) {
            return;
        }
        Timetable before = timetable;
        adopt(known, wallClock || wall);
        if (!timing().equals(before.timing())) {
            forgottenThrough = Math.max(forgottenThrough, Math.min(closedThrough, forgottenBy(before, clockMs)));
        }
        if (timing().aheadMs() > before.timing().aheadMs()) {
            aheadRaisedAtMs = clockMs;
            shorterAheadMs = before.timing().aheadMs();
        }
    }

    void advance(long clockMs) {
        lateThrough = Math.max(lateThrough, timetable.lateThrough(clockMs));
        if (!oldRules) {
            newestLate = Math.max(newestLate, timetable.newestLate(clockMs));
            lateThrough = Math.max(lateThrough, Math.min(newestLate, timetable.dueThrough(clockMs)));
        }
    }

    /** See {@code Command.Close}. */
    void closeThrough(long slide, long clockMs) {
        lateThrough = Math.max(lateThrough, wallClock ? Math.min(slide, timetable.dueThrough(clockMs)) : slide);
        newestLate = Math.max(newestLate, lateThrough);
    }

    /** Whether a slide takes no more readings, though it may wait for earlier ones to close. */
    boolean isLate(long slide, long clockMs) {
        return slide <= lateThrough || (slide <= newestLate && timetable.dueAtMs(slide) <= clockMs);
    }

    /** No later slide has refused a reading as late. */
    long newestLate() {
        return newestLate;
    }

    boolean oldRules() {
        return oldRules;
    }

    FutureRefusals refusals() {
        return refusals;
    }

    /** The newest slide that takes no more readings, whether or not it has closed yet. */
    long lateThrough() {
        return lateThrough;
    }

    long dueThrough(long clockMs) {
        return Math.max(lateThrough, timetable.dueThrough(clockMs));
    }

    long forgottenThrough(long clockMs) {
        return Math.max(forgottenThrough, forgottenBy(timetable, clockMs));
    }

    /** The latest reading that a batch may save. A resend may have been refused under any ahead since its stamp. */
    long lastTimeMs(Stamp.Known stamp, long clockMs) {
        long aheadMs = timing().aheadMs();
        if (oldRules && stamp.clockMs() < aheadRaisedAtMs) {
            aheadMs = Math.min(aheadMs, shorterAheadMs);
        }
        for (Terms since : Terms.since(terms, stamp.adopted())) {
            aheadMs = Math.min(
                    aheadMs, Objects.requireNonNullElse(since.timing(), first).aheadMs());
        }
        return Math.min(stamp.clockMs(), clockMs) + aheadMs;
    }

    void write(ByteWriter out) {
        out.putBoolean(wallClock)
                .putSigned(lateThrough)
                .putSigned(forgottenThrough)
                .putSigned(aheadRaisedAtMs)
                .putVarint(shorterAheadMs)
                .putSigned(newestLate)
                .putLong(liveFrom);
        refusals.write(out);
    }

    void restore(ByteReader in, int version, List<Terms> known, long clockMs) {
        if (version == Formats.OLDEST_VERSION) {
            lateThrough = Math.max(lateThrough, timetable.lateThrough(clockMs));
            return;
        }
        adopt(known, in.getBoolean());
        lateThrough = in.getSigned();
        forgottenThrough = in.getSigned();
        aheadRaisedAtMs = in.getSigned();
        shorterAheadMs = in.getVarint();
        newestLate = version < Formats.SETTLED_TERMS ? Long.MIN_VALUE : in.getSigned();
        liveFrom = version >= Formats.SILENCES ? in.getLong() : Long.MIN_VALUE;
        refusals.restore(in, version);
    }

    private long forgottenBy(Timetable table, long clockMs) {
        return oldRules ? table.lateThrough(clockMs - table.timing().rememberMs()) : table.forgottenThrough(clockMs);
    }

    private void adopt(List<Terms> known, boolean wall) {
        terms = known;
        wallClock = wall;
        timetable = new Timetable(first, terms, wall);
    }
}
