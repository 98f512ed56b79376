package io.surety.workload;

import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import java.util.stream.IntStream;

/**
 * The readings of a fleet, or of some of its homes: at most one for each plug and second, each a pure function of the
 * spec, the plug and the second. Homes and plugs are numbered from 0 within this part of the fleet, and a home's plugs
 * are adjacent. Seconds are epoch seconds. Immutable.
 */
public final class Trace {
    /** In place of a load: the plug has no reading in that second. */
    public static final int SILENT = -1;

    /** The greatest load, in milliwatts: 16 A at 230 V. */
    public static final int MAX_LOAD = 3_680_000;

    public static final int MAX_SHARDS = 1000;

    private static final int ALWAYS_ON = Demand.share(0.37);
    private static final int EVER_ON = Demand.share(0.71);
    private static final int STANDBY = Demand.share(0.063);
    private static final int HOT_RANGE_MILLIWATTS = 500;
    /** The sum of two bytes has a deviation of 104.5, which this makes 5% of {@link Demand#ALL}. */
    private static final int NOISE_GAIN = 31;

    private final TraceSpec spec;
    private final Profile profile;
    private final long demandSeed;
    private final int[] firstPlugs;
    private final long[] homeIds;
    private final long[] plugIds;
    /** A plug's seed. Its low 16 bits also pick its habit, and the next 16 whether a profile takes it over. */
    private final long[] plugSeeds;

    private final int[] ratedMilliwatts;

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
        homeIds = new long[plugs];
        plugIds = new long[plugs];
        plugSeeds = new long[plugs];
        ratedMilliwatts = new int[plugs];
        for (int home = 0; home < homeCount(); home++) {
            long homeId = idOfHome(spec, homes[home]);
            for (int plug = firstPlugs[home]; plug < firstPlugs[home + 1]; plug++) {
                long seed = Dice.roll(homeId, plug - firstPlugs[home]);
                homeIds[plug] = homeId;
                // An odd multiplier is one-to-one on 32 bits, so these serial numbers are distinct.
                int fleetPlug = plugsBefore[home] + plug - firstPlugs[home];
                plugIds[plug] = Integer.toUnsignedLong((fleetPlug + (int) demandSeed) * 0x9E3779B1);
                plugSeeds[plug] = seed;
                ratedMilliwatts[plug] = ratedMilliwatts(seed);
            }
        }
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

    public TraceSpec spec() {
        return spec;
    }

    public int homeCount() {
        return firstPlugs.length - 1;
    }

    public int plugCount() {
        return plugIds.length;
    }

    /** The first plug of a home, or the plug count for the home after the last. */
    public int firstPlug(int home) {
        return firstPlugs[home];
    }

    /** The id of the home that a plug is in. */
    public long homeId(int plug) {
        return homeIds[plug];
    }

    public long plugId(int plug) {
        return plugIds[plug];
    }

    /** The time on a plug's reading of that second. */
    public long timeMs(int plug, long second) {
        return second * 1000 + (profile == Profile.MESSY ? Math.floorMod(plugSeeds[plug] >> 20, 1000) : 0);
    }

    /** A load in milliwatts, or {@link #SILENT}. For many plugs, {@link #loads} is faster. */
    public int load(int plug, long second) {
        int[] load = new int[1];
        loads(second, plug, plug + 1, load);
        return load[0];
    }

    /** Writes the loads of plugs [fromPlug, toPlug) to the start of {@code into}. */
    public void loads(long second, int fromPlug, int toPlug, int[] into) {
        long elapsed = second - spec.startSecond();
        Demand demand = Demand.at(profile, demandSeed, elapsed);
        for (int plug = fromPlug; plug < toPlug; plug++) {
            into[plug - fromPlug] = ordinaryLoad(plug, elapsed, demand);
        }
        if (profile != Profile.MOVING) {
            for (int plug = fromPlug; plug < toPlug; plug++) {
                into[plug - fromPlug] = profiledLoad(plug, elapsed, demand, into[plug - fromPlug]);
            }
        }
    }

    /** Adds a row for each of those plugs that is not silent to a batch laid out as {@link PlugStream}. */
    public void addReadings(long second, int fromPlug, int toPlug, ReadingBatch batch) {
        int[] loads = new int[toPlug - fromPlug];
        loads(second, fromPlug, toPlug, loads);
        int first = batch.size();
        batch.resize(first + loads.length);
        long[] times = batch.longs(PlugStream.TIME);
        long[] homes = batch.longs(PlugStream.HOME);
        long[] plugs = batch.longs(PlugStream.PLUG);
        long[] values = batch.longs(PlugStream.LOAD);
        int[] order = profile == Profile.SHUFFLED ? sendingOrder(second, fromPlug, toPlug) : null;
        int row = first;
        for (int at = 0; at < loads.length; at++) {
            int plug = order == null ? fromPlug + at : order[at];
            if (loads[plug - fromPlug] != SILENT) {
                times[row] = timeMs(plug, second);
                homes[row] = homeIds[plug];
                plugs[row] = plugIds[plug];
                values[row++] = loads[plug - fromPlug];
            }
        }
        batch.truncate(row);
    }

    /** Those plugs, silent ones too, in the order in which {@link #addReadings} takes them. */
    public int[] sendingOrder(long second, int fromPlug, int toPlug) {
        int[] plugs = new int[toPlug - fromPlug];
        long seed = Dice.roll(demandSeed + fromPlug, second - spec.startSecond());
        for (int at = 0; at < plugs.length; at++) {
            int place = profile == Profile.SHUFFLED ? Math.floorMod(Dice.roll(seed, at), at + 1) : at;
            plugs[at] = plugs[place];
            plugs[place] = fromPlug + at;
        }
        return plugs;
    }

    private static long idOfHome(TraceSpec spec, int home) {
        long seed = Dice.roll(spec.seed(), 2);
        long id = Dice.roll(seed, home);
        // The low 32 bits are distinct, as a plug's serial number is, and the next 21 are random.
        return spec.shortIds() ? ((id >>> 43) << 32) | Integer.toUnsignedLong((home + (int) seed) * 0x9E3779B1) : id;
    }

    private static int ratedMilliwatts(long seed) {
        int habit = (int) seed & 0xFFFF;
        if (habit >= EVER_ON) {
            return 0;
        }
        double watts = habit < STANDBY ? 0.3 + 3 * Dice.uniform(seed, -1) : Dice.logNormal(seed, -1, 3.4, 1.3);
        return (int) Math.min(1000 * watts, MAX_LOAD / 2);
    }

    /** Free of branches, which no processor could predict here. */
    private int ordinaryLoad(int plug, long elapsed, Demand demand) {
        long seed = plugSeeds[plug];
        int habit = (int) seed & 0xFFFF;
        int on = ((habit - ALWAYS_ON) | (spellLot(seed, elapsed, 5) - demand.onShare())) >> 31;
        long noise = Dice.roll(seed, elapsed);
        long factor = Demand.ALL + ((noise & 0xFF) + ((noise >>> 8) & 0xFF) - 255) * NOISE_GAIN;
        return (int) ((ratedMilliwatts[plug] * factor * demand.scale()) >>> 32) & on;
    }

    private int profiledLoad(int plug, long elapsed, Demand demand, int load) {
        long seed = plugSeeds[plug];
        boolean special = ((int) seed >>> 16) < demand.specialShare();
        int lot = (int) (Dice.roll(seed, elapsed) >>> 48);
        return switch (profile) {
            // Three plugs in four skip up to a tenth of their seconds.
            case REALISTIC, MESSY -> lot < ((seed >>> 32) & 3) * (Demand.ALL / 30) ? SILENT : load;
            case DRIFT -> special ? demand.specialMilliwatts() + load / 2 : Math.min(load, 1_000_000);
            case HOT_RANGE -> special ? demand.specialMilliwatts() + lot % HOT_RANGE_MILLIWATTS : load;
            case ONE_VALUE -> special ? demand.specialMilliwatts() : load;
            case SURGE -> special ? SILENT : load;
            case CHURN ->
                spellLot(Long.reverse(seed), elapsed, 4) < Demand.ALL / 4
                                || spellLot(homeIds[plug], elapsed, 6) < Demand.ALL / 10
                        ? SILENT
                        : load;
            case LOCKSTEP -> demand.specialMilliwatts() + lot % 10_000;
            case FLIP -> (special ? demand.specialMilliwatts() : 3_000) + lot % 1_000;
            case CROWD -> special ? demand.specialMilliwatts() + lot % 8 : load;
            case MOVING, HUGE_HOMES, OUTAGE, SHUFFLED, TEXT_KEYS -> load;
        };
    }

    /** A number below 2^16 that holds for a spell of 2^shortest to 2^(shortest + 7) seconds, as the seed picks. */
    private static int spellLot(long seed, long elapsed, int shortest) {
        long spell = (elapsed + (seed >>> 48)) >> (shortest + ((int) (seed >>> 40) & 7));
        return (int) (Dice.roll(~seed, spell) >>> 48);
    }
}
