package io.surety.ingest.hold;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;

/** One hold under {@code keys: silent}: its slides (after, through] have closed early, for every known home but in its spells. Replicated. */
public final class SilentHold {
    private static final long UNDECIDED = Long.MAX_VALUE;
    private static final int SPELL_BYTES = 160;

    /** Some slides in a row that stay open for one home. */
    private static final class Spell {
        final long first;
        long last = UNDECIDED;
        /** When a reading last came for it. A newcomer's is never quiet, since nothing tells when its backlog is whole. */
        long gainedAtMs = Long.MIN_VALUE;
        /** Whether its backlog has come, so that it takes no more. */
        boolean settled;
        /** Results as of later slides have the home's rows again. */
        long withheldThrough = UNDECIDED;

        Spell(long first) {
            this.first = first;
        }

        boolean isOpenIn(long slide) {
            return first <= slide && isOpenPast(slide - 1);
        }

        boolean isOpenPast(long slide) {
            return !settled && last > slide;
        }
    }

    private final long after;
    private final LongOpenHashSet known;
    private final Long2ObjectMap<List<Spell>> spells = new Long2ObjectLinkedOpenHashMap<>();
    /** The slides as of which some homes' rows return. */
    private final NavigableSet<Long> returns = new TreeSet<>();

    private long through;
    private int spellCount;

    SilentHold(long after, LongOpenHashSet known) {
        this.after = after;
        this.known = known;
        through = after;
    }

    public long through() {
        return through;
    }

    boolean has(long slide) {
        return after < slide && slide <= through;
    }

    /** The homes for which the newest slide is open, newcomers aside. */
    public LongSet silent() {
        return homesWhere(own -> own.getLast().last == UNDECIDED);
    }

    /** The same with newcomers. */
    public LongSet silentOrNew() {
        return homesWhere(own -> own.getLast().isOpenIn(through));
    }

    /** The homes for which some slide past this one is open, newcomers aside. */
    public LongSet awaitedPast(long slide) {
        return homesWhere(
                own -> own.stream().anyMatch(spell -> spell.isOpenPast(slide) && spell.gainedAtMs != UNDECIDED));
    }

    /** The homes whose backlog has grown since a time, so that more of it may be on its way. */
    public LongSet drainingSince(long sinceMs) {
        return homesWhere(own -> own.stream()
                .anyMatch(spell -> !spell.settled && spell.gainedAtMs > sinceMs && spell.gainedAtMs != UNDECIDED));
    }

    /** The homes that report again, and whose backlog last grew in (afterMs, throughMs]. */
    public LongSet drainedBetween(long afterMs, long throughMs) {
        return homesWhere(own -> isQuiet(own, throughMs)
                && own.stream().anyMatch(spell -> !spell.settled && spell.gainedAtMs > afterMs));
    }

    /** Whether one of its slides takes a home's reading, which then counts as a gain. */
    public boolean admits(long home, long slide, long clockMs) {
        for (Spell spell : spellsOf(home)) {
            if (spell.isOpenIn(slide)) {
                spell.gainedAtMs = Math.max(spell.gainedAtMs, clockMs);
                return true;
            }
        }
        return !known.contains(home);
    }

    /** The known homes that one of its slides takes no more readings of, in order. */
    LongList closedFor(long slide) {
        return LongArrayList.toList(known.longStream()
                .filter(home -> spellsOf(home).stream().noneMatch(spell -> spell.isOpenIn(slide)))
                .sorted());
    }

    /** Whether one of its slides is open for a home that is no newcomer. */
    boolean awaits(long home, long slide) {
        return spellsOf(home).stream().anyMatch(spell -> spell.isOpenIn(slide) && spell.gainedAtMs != UNDECIDED);
    }

    /** Whether it has closed a slide for all but newcomers. */
    public boolean awaitsNobodyIn(long slide) {
        return has(slide) && spells.keySet().longStream().noneMatch(home -> awaits(home, slide));
    }

    /** Call it for the home of each new key. If that is new too, the slides up to the given one stay open for it. */
    public void meet(long home, long last) {
        if (known.add(home)) {
            Spell spell = begin(home, after + 1);
            spell.last = last;
            spell.gainedAtMs = UNDECIDED;
        }
    }

    void closeNext(LongList fallen, LongList back, long clockMs) {
        for (int index = 0; index < back.size(); index++) {
            Spell spell = spellsOf(back.getLong(index)).getLast();
            spell.last = through;
            if (spell.gainedAtMs != Long.MIN_VALUE) {
                // It may have been quiet for long, but can be settled only from now on.
                spell.gainedAtMs = Math.max(spell.gainedAtMs, clockMs);
            }
        }
        through++;
        known.addAll(fallen);
        fallen.forEach((long home) -> begin(home, through));
    }

    /** Closes the next slide for just these homes. */
    void closeNextFor(LongList homes, long clockMs) {
        LongSet open = new LongOpenHashSet(known);
        homes.forEach((long home) -> open.remove(home));
        homes.forEach((long home) -> {
            // The parent met it during the hold, and had left it out of the slides so far.
            if (known.add(home) && through > after) {
                begin(home, after + 1).last = through;
            }
        });
        LongSet before = silent();
        closeNext(SilentHomes.without(open, before), SilentHomes.without(before, open), clockMs);
    }

    /** Closes all its slides for some homes, unless they have gained since a time. */
    public void settle(LongList homes, long quietSinceMs) {
        homes.longStream()
                .mapToObj(this::spellsOf)
                .filter(own -> isQuiet(own, quietSinceMs))
                .forEach(own -> own.forEach(spell -> spell.settled = true));
    }

    /** Has the rows of the homes that nothing is open for return after so many more slides, unless others are about to. */
    void announceReturns(long closedThrough, long noticeSlides) {
        if (returns.higher(through) != null) {
            return;
        }
        for (List<Spell> own : spells.values()) {
            if (own.stream().noneMatch(spell -> spell.isOpenPast(closedThrough))
                    && own.getLast().withheldThrough == UNDECIDED) {
                own.forEach(spell -> spell.withheldThrough = Math.min(spell.withheldThrough, through + noticeSlides));
                returns.add(through + noticeSlides + 1);
            }
        }
    }

    /** The last slide up to this one as of which homes returned, or one before the hold. */
    long lastReturn(long asOf) {
        return Objects.requireNonNullElse(returns.floor(asOf), after);
    }

    boolean withholds(long home, long from, long to, long asOf) {
        for (Spell spell : spellsOf(home)) {
            if (spell.first <= to && spell.last > from && spell.withheldThrough >= asOf) {
                return true;
            }
        }
        return false;
    }

    boolean mayHideSince(long home, long slide) {
        return through >= slide
                && spellsOf(home).stream().anyMatch(spell -> spell.first <= slide || spell.gainedAtMs == UNDECIDED);
    }

    long heapBytes() {
        return HeapSize.ofHashTable(known.size(), Long.BYTES) + (long) SPELL_BYTES * spellCount;
    }

    /** Its slides have closed for good, so it judges no more readings. */
    void end() {
        known.clear();
        known.trim();
    }

    void write(ByteWriter out) {
        PackedLists.write(
                out.putSigned(after), LongArrayList.toList(known.longStream().sorted()));
        PackedLists.write(out.putSigned(through), new LongArrayList(returns));
        out.putVarint(spellCount);
        spells.forEach((home, own) -> own.forEach(spell -> out.putSigned(home)
                .putSigned(spell.first)
                .putSigned(spell.last)
                .putSigned(spell.gainedAtMs)
                .putBoolean(spell.settled)
                .putSigned(spell.withheldThrough)));
    }

    static SilentHold read(ByteReader in) {
        SilentHold hold = new SilentHold(in.getSigned(), new LongOpenHashSet(PackedLists.read(in)));
        hold.through = in.getSigned();
        hold.returns.addAll(PackedLists.read(in));
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            Spell spell = hold.begin(in.getSigned(), in.getSigned());
            spell.last = in.getSigned();
            spell.gainedAtMs = in.getSigned();
            spell.settled = in.getBoolean();
            spell.withheldThrough = in.getSigned();
        }
        return hold;
    }

    private static boolean isQuiet(List<Spell> own, long sinceMs) {
        return own.stream().allMatch(spell -> spell.last != UNDECIDED && spell.gainedAtMs <= sinceMs);
    }

    private List<Spell> spellsOf(long home) {
        return spells.getOrDefault(home, List.of());
    }

    private Spell begin(long home, long first) {
        Spell spell = new Spell(first);
        spells.computeIfAbsent(home, _ -> new ArrayList<>(1)).add(spell);
        spellCount++;
        return spell;
    }

    private LongSet homesWhere(Predicate<List<Spell>> wanted) {
        return LongOpenHashSet.toSet(spells.long2ObjectEntrySet().stream()
                .filter(entry -> wanted.test(entry.getValue()))
                .mapToLong(Long2ObjectMap.Entry::getLongKey));
    }
}
