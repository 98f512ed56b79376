package io.surety.workload;

import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/**
 * The readings of a fleet, or of some of its homes, each a pure function of the spec, the plug and the second. Only
 * {@link Profile#UNEVEN} has more than one for a plug and second. Homes and plugs are numbered from 0 within this part of the fleet, and a home's plugs
 * are adjacent. Seconds are epoch seconds. Immutable.
 */
public final class Trace {
    /** Is given readings, plug by plug. */
    @FunctionalInterface
    public interface Visitor {
        /** The number names the reading among those of its second, and ascends. */
        void visit(int plug, int number, int load);
    }

    /** In place of a load: the plug has no reading in that second. */
    public static final int SILENT = -1;

    /** The greatest load, in milliwatts: 16 A at 230 V. */
    public static final int MAX_LOAD = 3_680_000;

    public static final int MAX_SHARDS = 1000;

    // A plug's words lie together, so that a plug taken out of order costs one cache miss.
    private static final int SEED = 0;
    private static final int HOME_ID = 1;
    private static final int RATED_AND_ID = 2;
    private static final int WORDS = 3;

    private final TraceSpec spec;
    private final Profile profile;
    private final long demandSeed;
    private final int[] firstPlugs;
    private final long[] words;
    private final boolean mixed;

    /** By second, how many of the first plugs are mixed among themselves. */
    private final LongToIntFunction plugsMixed;

    /** By plug, the number of its first reading in a second. Empty if that is the plug's own number. */
    private final int[] firstNumbers;

    /** Takes the homes' numbers in the whole fleet, ascending. */
    private Trace(TraceSpec spec, int[] homes) {
        this.spec = spec;
        profile = spec.profile();
        demandSeed = Dice.roll(spec.seed(), 0);
        HomeSizes sizes = new HomeSizes(spec, Dice.roll(spec.seed(), 1));
        int[] plugsBefore = new int[homes.length];
        firstPlugs = new int[homes.length + 1];
        for (int home = 0; home < homes.length; home++) {
            plugsBefore[home] = sizes.firstPlug(homes[home]);
            firstPlugs[home + 1] = firstPlugs[home] + sizes.firstPlug(homes[home] + 1) - plugsBefore[home];
        }
        int plugs = firstPlugs[homes.length];
        words = new long[Math.multiplyExact(WORDS, plugs)];
        for (int home = 0; home < homeCount(); home++) {
            long homeId = idOfHome(spec, homes[home]);
            for (int plug = firstPlugs[home]; plug < firstPlugs[home + 1]; plug++) {
                long seed = Dice.roll(homeId, plug - firstPlugs[home]);
                // An odd multiplier is one-to-one on 32 bits, so these serial numbers are distinct.
                int fleetPlug = plugsBefore[home] + plug - firstPlugs[home];
                long plugId = Integer.toUnsignedLong((fleetPlug + (int) demandSeed) * 0x9E3779B1);
                words[WORDS * plug + SEED] = seed;
                words[WORDS * plug + HOME_ID] = homeId;
                words[WORDS * plug + RATED_AND_ID] = (long) Loads.ratedMilliwatts(seed) << 32 | plugId;
            }
        }
        mixed = profile == Profile.WILD || profile == Profile.UNEVEN;
        plugsMixed = _ -> plugs;
        firstNumbers = new int[profile == Profile.UNEVEN ? plugs + 1 : 0];
        for (int plug = 1; plug < firstNumbers.length; plug++) {
            firstNumbers[plug] = firstNumbers[plug - 1] + Cadence.mostInASecond(seed(plug - 1));
        }
    }

    private Trace(Trace mixedUp, boolean mixed, LongToIntFunction plugsMixed) {
        spec = mixedUp.spec;
        profile = mixedUp.profile;
        demandSeed = mixedUp.demandSeed;
        firstPlugs = mixedUp.firstPlugs;
        words = mixedUp.words;
        firstNumbers = mixedUp.firstNumbers;
        this.mixed = mixed;
        this.plugsMixed = plugsMixed;
    }

    public static Trace of(TraceSpec spec) {
        return shard(spec, 0, 1);
    }

    /** One of {@code count} parts that together are the whole trace. No home is split. */
    public static Trace shard(TraceSpec spec, int index, int count) {
        requireShard(index, count);
        long homes = spec.homes();
        return new Trace(
                spec,
                IntStream.range((int) (homes * index / count), (int) (homes * (index + 1) / count))
                        .toArray());
    }

    /** As {@link #shard}, but the homes of one of so many equal ranges of the key hash, which lie in few partitions. */
    public static Trace alignedShard(TraceSpec spec, int index, int count) {
        requireShard(index, count);
        HashRange range = HashRange.ALL.part(index, count);
        return new Trace(
                spec,
                IntStream.range(0, spec.homes())
                        .filter(home -> range.contains(Routing.hashOf(idOfHome(spec, home))))
                        .toArray());
    }

    public static void requireShard(int index, int count) {
        if (count < 1 || count > MAX_SHARDS || index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "there is no shard " + index + " of " + count + ": number from 0, up to " + MAX_SHARDS + " shards");
        }
    }

    /** A single home, by its number in the whole fleet. */
    public static Trace home(TraceSpec spec, int home) {
        if (home < 0 || home >= spec.homes()) {
            throw new IllegalArgumentException("there is no home " + home + " among " + spec.homes());
        }
        return new Trace(spec, new int[] {home});
    }

    /** The same readings, for a sender that needs each parcel to hold the plugs whose numbers are its places. */
    public Trace byHome() {
        return new Trace(this, false, plugsMixed);
    }

    /** The same readings, for a sender of only the first so many plugs of each second, which then take the first places. */
    public Trace rising(LongToIntFunction plugsSent) {
        return new Trace(this, mixed, plugsSent);
    }

    public TraceSpec spec() {
        return spec;
    }

    public int homeCount() {
        return firstPlugs.length - 1;
    }

    public int plugCount() {
        return words.length / WORDS;
    }

    /** The first plug of a home, or the plug count for the home after the last. */
    public int firstPlug(int home) {
        return firstPlugs[home];
    }

    /** The id of the home that a plug is in. */
    public long homeId(int plug) {
        return words[WORDS * plug + HOME_ID];
    }

    public long plugId(int plug) {
        return words[WORDS * plug + RATED_AND_ID] & 0xFFFFFFFFL;
    }

    /** The time on a plug's first reading of that second. */
    public long timeMs(int plug, long second) {
        return second * 1000 + loadsIn(second).firstMs(seed(plug));
    }

    /** The load of a plug's first reading in milliwatts, or {@link #SILENT}. For many plugs, {@link #loads} is faster. */
    public int load(int plug, long second) {
        return loadsIn(second).first(seed(plug), rated(plug), homeId(plug));
    }

    /** Writes the first loads of plugs [fromPlug, toPlug) to the start of {@code into}. */
    public void loads(long second, int fromPlug, int toPlug, int[] into) {
        Loads loads = loadsIn(second);
        for (int plug = fromPlug; plug < toPlug; plug++) {
            into[plug - fromPlug] = loads.first(seed(plug), rated(plug), homeId(plug));
        }
    }

    /** Every reading of plugs [fromPlug, toPlug) in that second. */
    public void visit(long second, int fromPlug, int toPlug, Visitor visitor) {
        Loads loads = loadsIn(second);
        for (int plug = fromPlug; plug < toPlug; plug++) {
            int first = loads.first(seed(plug), rated(plug), homeId(plug));
            if (first != SILENT) {
                visitor.visit(plug, firstNumber(plug), first);
                for (int later = 1, count = loads.count(seed(plug)); later < count; later++) {
                    visitor.visit(plug, firstNumber(plug) + later, loads.later(seed(plug), rated(plug), later));
                }
            }
        }
    }

    /** The {@link Visitor}'s number for a plug's first reading in any second. Its later ones follow. */
    public int firstNumber(int plug) {
        return firstNumbers.length == 0 ? plug : firstNumbers[plug];
    }

    /**
     * Adds the readings of the plugs at places [from, to) of the second's {@link #sendingOrder} to a batch laid out as
     * {@link PlugStream}. A plug's rows are adjacent, and oldest first.
     *
     * @return an array that starts with the plug of each row that was added
     */
    public int[] addReadings(long second, int from, int to, ReadingBatch batch) {
        int[] order = sendingOrder(second, from, to);
        int first = batch.size();
        batch.resize(first + order.length);
        long[] times = batch.longs(PlugStream.TIME);
        long[] homes = batch.longs(PlugStream.HOME);
        long[] plugs = batch.longs(PlugStream.PLUG);
        long[] values = batch.longs(PlugStream.LOAD);
        // A loop that only fetches lets the cache misses overlap.
        for (int at = 0; at < order.length; at++) {
            times[first + at] = words[WORDS * order[at] + SEED];
            homes[first + at] = words[WORDS * order[at] + HOME_ID];
            plugs[first + at] = words[WORDS * order[at] + RATED_AND_ID];
        }
        Loads loads = loadsIn(second);
        int row = first;
        for (int at = first; at < first + order.length; at++) {
            long seed = times[at];
            int load = loads.first(seed, (int) (plugs[at] >>> 32), homes[at]);
            times[row] = second * 1000 + loads.firstMs(seed);
            homes[row] = homes[at];
            plugs[row] = plugs[at] & 0xFFFFFFFFL;
            values[row] = load;
            order[row - first] = order[at - first];
            row += ~load >>> 31;
        }
        batch.truncate(row);
        return profile == Profile.UNEVEN ? addLaterReadings(loads, order, first, batch) : order;
    }

    /** The plugs, silent ones too, at places [from, to). Only with a profile that mixes the fleet are they other plugs. */
    public int[] sendingOrder(long second, int from, int to) {
        int[] plugs = new int[to - from];
        long elapsed = second - spec.startSecond();
        if (mixed) {
            int count = plugsMixed.applyAsInt(second);
            Shuffle fleet = new Shuffle(count, Dice.roll(~demandSeed, elapsed));
            for (int at = 0; at < plugs.length; at++) {
                plugs[at] = from + at < count ? fleet.at(from + at) : from + at;
            }
            return plugs;
        }
        long seed = Dice.roll(demandSeed + from, elapsed);
        for (int at = 0; at < plugs.length; at++) {
            int place = profile == Profile.SHUFFLED ? Math.floorMod(Dice.roll(seed, at), at + 1) : at;
            plugs[at] = plugs[place];
            plugs[place] = from + at;
        }
        return plugs;
    }

    /** Spreads the rows from {@code first} on, last first, to make room for each plug's later readings. */
    private int[] addLaterReadings(Loads loads, int[] plugOfRow, int first, ReadingBatch batch) {
        int[] counts = new int[batch.size() - first];
        int rows = 0;
        for (int at = 0; at < counts.length; at++) {
            counts[at] = loads.count(seed(plugOfRow[at]));
            rows += counts[at];
        }
        int[] spread = new int[rows];
        batch.resize(first + rows);
        long[] times = batch.longs(PlugStream.TIME);
        long[] homes = batch.longs(PlugStream.HOME);
        long[] plugs = batch.longs(PlugStream.PLUG);
        long[] values = batch.longs(PlugStream.LOAD);
        for (int at = counts.length - 1; at >= 0; at--) {
            int plug = plugOfRow[at];
            for (int number = counts[at] - 1; number >= 0; number--) {
                spread[--rows] = plug;
                times[first + rows] = times[first + at] + (long) number * Cadence.periodMs(seed(plug));
                homes[first + rows] = homes[first + at];
                plugs[first + rows] = plugs[first + at];
                values[first + rows] = number == 0 ? values[first + at] : loads.later(seed(plug), rated(plug), number);
            }
        }
        return spread;
    }

    private Loads loadsIn(long second) {
        return new Loads(profile, demandSeed, second - spec.startSecond());
    }

    private long seed(int plug) {
        return words[WORDS * plug + SEED];
    }

    private int rated(int plug) {
        return (int) (words[WORDS * plug + RATED_AND_ID] >>> 32);
    }

    private static long idOfHome(TraceSpec spec, int home) {
        long seed = Dice.roll(spec.seed(), 2);
        long id = Dice.roll(seed, home);
        // The low 32 bits are distinct, as a plug's serial number is, and the next 21 are random.
        return spec.shortIds() ? ((id >>> 43) << 32) | Integer.toUnsignedLong((home + (int) seed) * 0x9E3779B1) : id;
    }
}
