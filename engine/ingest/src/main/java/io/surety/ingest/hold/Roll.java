package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/**
 * All that the {@link HoldRule} needs to know of one second, in one partition or summed over several.
 *
 * @param hasRoom whether max_rate leaves room for another reading
 * @param nextFilled the next slide that has readings, or Long.MAX_VALUE
 * @param backlogAtMs when a held second last gained readings
 */
public record Roll(
        Fleet fleet,
        Keys keys,
        long readings,
        RecentCounts before,
        boolean hasRoom,
        long nextFilled,
        long backlogAtMs) {
    /**
     * The keys that are known.
     *
     * @param present those that are not overdue
     * @param repeating the keys that have reported more than once
     * @param kept those of them that keep a rhythm
     * @param left those that kept one until lately, and are no longer waited for
     * @param provenLeft those of them whose rhythms were tight, and cannot have been luck
     * @param repeats how often a key has reported again
     */
    public record Fleet(long keys, long present, long repeating, long kept, long left, long provenLeft, long repeats) {
        boolean keepsRhythm() {
            return 10 * kept >= 9 * Math.max(1, repeating);
        }

        /** Without the repeats that the rule would not look at, so that a steady fleet stays equal to itself. */
        Fleet withFewRepeats() {
            return new Fleet(keys, present, repeating, kept, left, provenLeft, Math.min(repeats, HoldRule.FLEET));
        }

        void write(ByteWriter out) {
            out.putVarint(keys).putVarint(present).putVarint(repeating).putVarint(kept);
            out.putVarint(left).putVarint(provenLeft).putVarint(repeats);
        }

        static Fleet read(ByteReader in) {
            return new Fleet(
                    in.getVarint(),
                    in.getVarint(),
                    in.getVarint(),
                    in.getVarint(),
                    in.getVarint(),
                    in.getVarint(),
                    in.getVarint());
        }

        private Fleet plus(Fleet other) {
            return new Fleet(
                    keys + other.keys,
                    present + other.present,
                    repeating + other.repeating,
                    kept + other.kept,
                    left + other.left,
                    provenLeft + other.provenLeft,
                    repeats + other.repeats);
        }
    }

    /**
     * The second's keys.
     *
     * @param mostOfOneHome the most that owe it and share their first column
     * @param firm whether some key owes it that never skips
     * @param proven those that owe it whose rhythms are tight, and cannot be luck
     * @param provenOfOneHome the most of those that share their first column
     * @param steadyHomes the homes of the proven ones that never skip, as far as that matters
     */
    public record Keys(
            long reported,
            long owing,
            long mostOfOneHome,
            boolean firm,
            long proven,
            long provenOfOneHome,
            long steadyHomes,
            Loss loss,
            Replacements replacements) {
        /** Of a second that takes no more readings, and so is owed none. */
        public static Keys settled(long reported) {
            return new Keys(reported, 0, 0, false, 0, 0, 0, Loss.NONE, Replacements.NONE);
        }

        /** The same for an earlier slide than theirs, with what they tell of it. New keys may have replaced another partition's. */
        public Keys settledAt(long slide, long reportedThen) {
            return new Keys(
                    reportedThen, 0, 0, false, 0, 0, 0, loss.between(Long.MIN_VALUE, slide), replacements.settled());
        }

        private Keys without(Replacements.Match match) {
            long replaced = replacements.owingReplaced(match);
            long stillOwing = owing - replaced;
            long stillProven = Math.max(0, proven - replaced);
            return new Keys(
                    reported,
                    stillOwing,
                    Math.min(mostOfOneHome, stillOwing),
                    firm,
                    stillProven,
                    Math.min(provenOfOneHome, stillProven),
                    steadyHomes,
                    loss.without(match),
                    replacements);
        }

        private Keys plus(Keys other) {
            return new Keys(
                    reported + other.reported,
                    owing + other.owing,
                    Math.max(mostOfOneHome, other.mostOfOneHome),
                    firm || other.firm,
                    proven + other.proven,
                    Math.max(provenOfOneHome, other.provenOfOneHome),
                    steadyHomes + other.steadyHomes,
                    loss.plus(other.loss),
                    replacements.plus(other.replacements));
        }
    }

    /** Of a partition that has only later seconds. */
    public static Roll ofHeir(long nextFilled, long backlogAtMs) {
        return new Roll(
                new Fleet(0, 0, 0, 0, 0, 0, 0), Keys.settled(0), 0, RecentCounts.NONE, false, nextFilled, backlogAtMs);
    }

    public Roll with(Keys other) {
        return new Roll(fleet, other, readings, before, hasRoom, nextFilled, backlogAtMs);
    }

    /** As if the replaced keys had left long ago, and their readings had come. */
    Roll without(Replacements.Match match, Debts.Second second) {
        double readingsPerKey = Math.max(1, (double) readings / (double) Math.max(1, keys.reported));
        // Where keys report several times a second, those that miss the next may have stopped within this one.
        long last = second.slide() + (readings > keys.reported ? 1 : 0);
        long absent = keys.replacements.replacedBetween(match, second.since(), last);
        return new Roll(
                fleet,
                keys.without(match),
                readings + Math.round(readingsPerKey * (double) absent),
                before,
                hasRoom,
                nextFilled,
                backlogAtMs);
    }

    public Roll withRoom() {
        return new Roll(fleet, keys, readings, before, true, nextFilled, backlogAtMs);
    }

    public Roll plus(Roll other) {
        return new Roll(
                fleet.plus(other.fleet),
                keys.plus(other.keys),
                readings + other.readings,
                before.plus(other.before),
                hasRoom || other.hasRoom,
                Math.min(nextFilled, other.nextFilled),
                Math.max(backlogAtMs, other.backlogAtMs));
    }

    void write(ByteWriter out) {
        fleet.write(out);
        out.putVarint(keys.reported)
                .putVarint(keys.owing)
                .putVarint(keys.mostOfOneHome)
                .putBoolean(keys.firm)
                .putVarint(keys.proven)
                .putVarint(keys.provenOfOneHome)
                .putVarint(keys.steadyHomes);
        keys.loss.write(out);
        keys.replacements.write(out);
        before.write(out.putVarint(readings));
        out.putBoolean(hasRoom).putLong(nextFilled).putLong(backlogAtMs);
    }

    static Roll read(ByteReader in) {
        return new Roll(
                Fleet.read(in),
                new Keys(
                        in.getVarint(),
                        in.getVarint(),
                        in.getVarint(),
                        in.getBoolean(),
                        in.getVarint(),
                        in.getVarint(),
                        in.getVarint(),
                        Loss.read(in),
                        Replacements.read(in)),
                in.getVarint(),
                RecentCounts.read(in),
                in.getBoolean(),
                in.getLong(),
                in.getLong());
    }
}
