package io.surety.control;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Era;
import io.surety.control.catalog.JoinEntry;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The history that a data directory has taken part in, and how far.
 *
 * @param firstVersion the control state's version when the directory first joined. It may lack anything older.
 * @param version the latest that it has seen
 * @param generations of its node and the control nodes, at that version
 * @param joins the versions at which those were admitted
 * @param asked the generations that have since asked to join from this directory. One may be listed, and never have heard.
 * @param strays the groups whose logs it has from another history, and which this one has not put there
 */
record Provenance(
        long firstVersion,
        long version,
        List<Era> eras,
        SortedMap<String, Long> generations,
        List<JoinEntry> joins,
        List<Long> asked,
        List<String> strays) {
    private static final int MAX_ASKED = 64;

    /** Of a directory that an earlier release wrote. It may be of any history, and of any age. */
    static final Provenance UNDATED = new Provenance(0, 0, List.of(), new TreeMap<>(), List.of(), List.of(), List.of());

    Provenance {
        joins = Objects.requireNonNullElse(joins, List.of());
    }

    static Provenance of(ControlState state, long firstVersion, List<String> strays, String node) {
        ClusterMap map = state.map();
        List<String> controllers = map.control().hosts();
        return of(state, firstVersion, strays, id -> id.equals(node) || controllers.contains(id));
    }

    /** Whether a map with a later version is not of a state's history. */
    static boolean hasLeft(ControlState state, ClusterMap later) {
        Provenance seen = of(state, 0, List.of(), _ -> false);
        return seen.hasLeft(later.eras()) && !seen.isOlderThan(later.eras());
    }

    /** Whether a node's directory is from a history that a current state's has replaced. */
    static boolean isSuperseded(Provenance directory, String node, ControlState state) {
        return of(state, 0, List.of(), node::equals).supersedes(directory, node, true);
    }

    /** The same for its replica of the control group, which is of no use unless this history has one there too. */
    static boolean isSupersededInControl(Provenance directory, String node, ControlState state) {
        return of(state, 0, List.of(), state.map().control().hosts()::contains).supersedes(directory, node, true);
    }

    /**
     * Whether a node's directory went on past the point that this history went back to, and the node has since run in
     * this one. Until it has, the directory is one of those that were restored, and what it holds may be all there is.
     *
     * @param ifUnlisted what to assume of a node that has no generation here
     */
    boolean supersedes(Provenance directory, String node, boolean ifUnlisted) {
        Long listed = generations.get(node);
        boolean replaced = listed == null
                ? ifUnlisted && directory.isDated()
                : isUnknownTo(directory, node, listed) && !directory.asked.contains(listed);
        return replaced && (!directory.isDated() || directory.hasLeft(eras));
    }

    /**
     * Whether a node's listed process was admitted outside a directory's history. Generations rise within one history, so a
     * higher one shows that. A lower one shows nothing: going back rewinds them, and the clock need not make up for it.
     */
    private boolean isUnknownTo(Provenance directory, String node, long listed) {
        return listed > directory.generations.getOrDefault(node, 0L)
                || joins.stream()
                        .anyMatch(join -> join.node().equals(node) && directory.lacksEraOf(join.version(), eras));
    }

    /** Whether another history made a version in an era that this directory has not been in, rather than forgotten. */
    private boolean lacksEraOf(long made, List<Era> later) {
        return isDated()
                && made > eras.getFirst().afterVersion()
                && firstUnshared(later, eras).anyMatch(era -> made > era.afterVersion());
    }

    Provenance askingAs(long generation) {
        List<Long> latest = Stream.concat(Stream.of(generation), asked.stream())
                .limit(MAX_ASKED)
                .toList();
        return new Provenance(firstVersion, version, eras, generations, joins, latest, strays);
    }

    boolean isDated() {
        return !eras.isEmpty();
    }

    /** Of two histories. An era's versions start from cluster time, while its id is from one node's clock. */
    boolean beganAfter(Provenance other) {
        return isDated() && other.isDated() && version > other.version;
    }

    /** Whether it ended before all the eras that are still listed. It may be of their history or not, and is of no use. */
    boolean isOlderThan(List<Era> later) {
        return isDated()
                && !later.isEmpty()
                && lastShared(later, eras) < 0
                && version <= later.getFirst().afterVersion();
    }

    /** Whether it has seen more than a later state's history follows from. */
    boolean hasLeft(List<Era> later) {
        int next = lastShared(later, eras) + 1;
        if (eras.isEmpty() || next == later.size()) {
            return false;
        }
        boolean endedThere =
                next > 0 && later.get(next - 1).id() == eras.getLast().id();
        return !endedThere || version > later.get(next).afterVersion();
    }

    /**
     * The first of a later state's eras that this directory has not been in, and the first of its own that the state lacks.
     * What it derived from past their marks may be of another history, even if its version does not show that.
     */
    List<Era> partings(List<Era> later) {
        return eras.isEmpty()
                ? List.of()
                : Stream.concat(firstUnshared(later, eras), firstUnshared(eras, later))
                        .toList();
    }

    private static Stream<Era> firstUnshared(List<Era> in, List<Era> other) {
        int next = lastShared(in, other) + 1;
        return in.stream().skip(next).limit(1);
    }

    /** The place in one list of the last era that another has too, or -1. */
    private static int lastShared(List<Era> in, List<Era> other) {
        List<Long> ids = other.stream().map(Era::id).toList();
        int shared = in.size() - 1;
        while (shared >= 0 && !ids.contains(in.get(shared).id())) {
            shared--;
        }
        return shared;
    }

    private static Provenance of(ControlState state, long firstVersion, List<String> strays, Predicate<String> wanted) {
        SortedMap<String, Long> generations = new TreeMap<>();
        for (NodeAddress node : state.map().nodes()) {
            if (wanted.test(node.id())) {
                generations.put(node.id(), node.generation());
            }
        }
        List<JoinEntry> joins = state.map().joins().stream()
                .filter(join -> wanted.test(join.node()))
                .toList();
        return new Provenance(firstVersion, state.version(), state.map().eras(), generations, joins, List.of(), strays);
    }
}
