package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.block.BlockStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The parts that this module's binary formats share. */
public final class Formats {
    /** Of entries and snapshots. */
    public static final int VERSION = 9;

    /** That of a cluster at its first level. */
    public static final int FIRST_LEVELS_VERSION = 8;

    /** The first whose dense slides are packed as their tiles, and only once they have filled. */
    public static final int TILE_PAGES = 9;

    /** The first whose batches are as senders write them. */
    public static final int SORTED_BATCHES = 8;

    /** The first in which a table's rows have ranks. */
    public static final int RANKS = 8;

    /** The first that does not write off a hold's keys as its first slides run out. */
    public static final int OWED_TO_DEADLINES = 8;

    /** The first whose open readings are dealt by stripe, and sealed ahead of their close. */
    public static final int DENSE_SLIDES = 8;

    /** The first with one number for a key's rhythm and last slide. */
    public static final int SMALL_RHYTHMS = 8;

    /** The first that remembers the fleet as it stood before each closed slide. */
    public static final int CENSUSES = 8;

    /** The first that tells new keys from those that came back. */
    public static final int NEW_KEYS = 8;

    /** The first that remembers when keys came on. */
    public static final int TURNOVER = 7;

    /** The first in which the next slide to close early stays open for a new home. */
    public static final int NEWCOMERS_NEXT_SLIDE = 7;

    /** The first with {@code KeyLeases}. */
    public static final int KEY_LEASES = 7;

    /** The first version whose replicas check themselves against their leader. */
    public static final int WITNESSES = 7;

    /** The first in which slides that are not held go to disk too, and the oldest have their {@code Headway}. */
    public static final int ANY_SPILLS = 6;

    /** The first whose open readings sit at their keys' ids, and whose imports come in the order of those. */
    public static final int TILES = 6;

    /** The first in which held slides can close early. */
    public static final int EARLY_CLOSES = 6;
    /** The first with {@code RefusedRows}. */
    public static final int REFUSED_ROWS = 6;

    /** The first whose leader logs each close under an {@code outage}. Before it every replica decided by one rule. */
    public static final int LOGGED_CLOSES = 6;

    /** The first with tentative terms, a full {@code Stamp} and {@code AwaitedLoans}. Older entries replay by their own rules. */
    public static final int SETTLED_TERMS = 5;

    /** The first that frees dead keys, which changes the ids of later ones. */
    public static final int FREED_KEYS = 5;

    /** The first that holds the slides of a young partition, and its silences. */
    public static final int SILENCES = 5;

    /** The first in which held readings go to disk. */
    public static final int SPILLS = 5;

    /** The first whose snapshots say how much heap they need. */
    public static final int SIZED_SNAPSHOTS = 5;

    /** The first whose entries limit the open seconds. */
    public static final int LIMITED_SECONDS = 5;

    /** It has no timing in its terms, and no held slides. */
    public static final int OLDEST_VERSION = 3;

    private Formats() {}

    public static <T> void writeList(ByteWriter out, List<T> items, Consumer<T> writeItem) {
        out.putVarint(items.size());
        items.forEach(writeItem);
    }

    public static <T> List<T> readList(ByteReader in, Function<ByteReader, T> readItem) {
        List<T> items = new ArrayList<>();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            items.add(readItem.apply(in));
        }
        return items;
    }

    public static void writeTerms(ByteWriter out, List<Terms> terms) {
        writeList(out, terms, each -> {
            out.putSigned(each.fromSlide()).putVarint(each.readingsPerSlide()).putBoolean(each.timing() != null);
            if (each.timing() != null) {
                each.timing().write(out);
            }
            out.putBoolean(each.tentative()).putVarint(each.forgotten());
        });
    }

    public static List<Terms> readTerms(ByteReader in, int version) {
        return readList(
                in,
                _ -> new Terms(
                        in.getSigned(),
                        in.getVarint(),
                        version > OLDEST_VERSION && in.getBoolean() ? Timing.read(in) : null,
                        version >= SETTLED_TERMS && in.getBoolean(),
                        version < SETTLED_TERMS ? 0 : in.getCount(Integer.MAX_VALUE)));
    }

    public static BlockStore.Manner mannerIn(int version) {
        if (version >= DENSE_SLIDES) {
            return BlockStore.Manner.DENSE;
        }
        return version >= TILES ? BlockStore.Manner.OLD_TILES : BlockStore.Manner.LISTED;
    }

    public static BlockStore.Kinds openKindsIn(int version) {
        if (version >= TILES) {
            return BlockStore.Kinds.ALL;
        }
        return version > OLDEST_VERSION ? BlockStore.Kinds.LISTED_AND_PACKED : BlockStore.Kinds.LISTED;
    }

    /** Of an entry or a snapshot. */
    public static int readVersion(ByteReader in, String what) {
        int version = in.getByte();
        return version >= OLDEST_VERSION && version < VERSION ? version : require(version, VERSION, what);
    }

    public static void requireVersion(ByteReader in, int expected, String what) {
        var _ = require(in.getByte(), expected, what);
    }

    private static int require(int version, int expected, String what) {
        if (version != expected) {
            throw new MalformedBytesException(what + " has format version " + version + ", not " + expected);
        }
        return version;
    }
}
