package io.surety.workload;

import java.util.function.Consumer;

/** How long after their second readings are sent, and how often. It never changes what they are. */
public enum Delivery {
    /** Once, within their own second. */
    PROMPT,
    /** In every cycle the fleet is silent for 48 s, then drains its backlog oldest first at five times its rate. */
    OUTAGE,
    /** 10% of parcels are up to 3 s late and 1% are 7 to 20 s late. Another 5% are sent again within 20 s. */
    MESSY;

    /** Cycles are counted from the trace's start. */
    public static final int OUTAGE_CYCLE_SECONDS = 120;

    private static final long OUTAGE_STARTS_MS = 10_000;
    private static final long OUTAGE_LASTS_MS = 48_000;
    private static final int DRAIN_SPEEDUP = 5;

    /** Turns a prompt parcel into those that are really sent, none of them earlier. */
    void send(Parcel prompt, long startMs, long seed, Consumer<Parcel> sent) {
        switch (this) {
            case PROMPT -> sent.accept(prompt);
            case OUTAGE -> {
                long sinceMs = Math.floorMod(prompt.dueMs() - startMs, OUTAGE_CYCLE_SECONDS * 1000L) - OUTAGE_STARTS_MS;
                long heldMs = sinceMs < 0 ? 0 : Math.max(0, OUTAGE_LASTS_MS + sinceMs / DRAIN_SPEEDUP - sinceMs);
                sent.accept(delayed(prompt, heldMs, false));
            }
            case MESSY -> {
                double lot = Dice.uniform(seed, 0);
                double extent = Dice.uniform(seed, 1);
                double lateMs = lot < 0.01 ? 7_000 + 13_000 * extent : lot < 0.11 ? 3_000 * extent : 0;
                sent.accept(delayed(prompt, (long) lateMs, false));
                if (lot >= 0.95) {
                    sent.accept(delayed(prompt, 1 + (long) (20_000 * extent), true));
                }
            }
        }
    }

    private static Parcel delayed(Parcel parcel, long byMs, boolean resend) {
        return new Parcel(parcel.second(), parcel.fromPlug(), parcel.toPlug(), parcel.dueMs() + byMs, resend);
    }
}
