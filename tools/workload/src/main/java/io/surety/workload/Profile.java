package io.surety.workload;

import java.util.Locale;

/** A kind of trace. From DRIFT to SWITCH, each is MOVING with one thing made hard. */
public enum Profile {
    /** Shaped like real plugs: over half of the readings are 0, so the global median is too, and seconds are skipped. */
    REALISTIC,
    /** The same plugs, switched on more often and never silent, so that the global median is above 0 and moves. */
    MOVING,
    /** All loads drift, and about half lie beyond a gap of a kilowatt, which the median jumps. */
    DRIFT,
    /** 70% of readings lie in a range half a watt wide, which moves every 30 s. */
    HOT_RANGE,
    /** 70% of readings are exactly 60 W. */
    ONE_VALUE,
    /** Three homes hold a fifth, a twentieth and a fiftieth of all plugs. */
    HUGE_HOMES,
    /** Plugs and whole homes come and go, for seconds or for hours. */
    CHURN,
    /** A third of the plugs report; every five minutes the fleet triples within one, and later shrinks again. */
    SURGE,
    /** Sent by {@link Delivery#OUTAGE}. */
    OUTAGE,
    /** Sent by {@link Delivery#MESSY}, with skipped seconds and times in milliseconds. */
    MESSY,
    /** Every plug reads within 5 W of the median, and all drift together. */
    LOCKSTEP,
    /** Loads are near 3 W or near 1,800 W, and the larger half changes every 7 s. */
    FLIP,
    /** A third of the readings lie within 8 mW of the median. */
    CROWD,
    /** Each batch has its rows in a new order every second. */
    SHUFFLED,
    /** For a stream whose keys are VARCHAR. They are sent as their digits, about 30 in all. */
    TEXT_KEYS,
    /** Four plugs in five change sides of the median together, every 23 s, and later so do their own medians. */
    SWITCH,
    /** MESSY and CHURN together, with jittered times, and a new order of the whole fleet every second. */
    WILD,
    /** Plugs report every 20 ms to every minute, or on change, in a new order of the whole fleet every second. */
    UNEVEN;

    /** How this profile is sent, unless the sender chooses otherwise. */
    public Delivery delivery() {
        return switch (this) {
            case OUTAGE -> Delivery.OUTAGE;
            case MESSY, WILD -> Delivery.MESSY;
            default -> Delivery.PROMPT;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
