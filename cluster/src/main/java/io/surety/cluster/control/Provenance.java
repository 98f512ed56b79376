package io.surety.cluster.control;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.ControlState;
import io.surety.cluster.catalog.Era;
import java.util.List;
import java.util.Optional;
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
 * @param asked the generations that have since asked to join from this directory. One may be listed, and never have heard.
 */
record Provenance(
        long firstVersion, long version, List<Start> eras, SortedMap<String, Long> generations, List<Long> asked) {
    private static final int MAX_ASKED = 64;

    /** An {@link Era}, without its marks. */
    record Start(long id, long afterVersion) {}

    static Provenance of(ControlState state, long firstVersion, String node) {
        ClusterMap map = state.map();
        List<String> controllers = map.control().hosts();
        return of(state, firstVersion, id -> id.equals(node) || controllers.contains(id));
    }

    /** Whether a node's directory is from a history that a current state's has replaced. */
    static boolean isSuperseded(Provenance directory, String node, ControlState state) {
        return of(state, 0, node::equals).supersedes(directory, node, true);
    }

    /** The same for its replica of the control group, which is of no use unless this history has one there too. */
    static boolean isSupersededInControl(Provenance directory, String node, ControlState state) {
        return of(state, 0, state.map().control().hosts()::contains).supersedes(directory, node, true);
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
                ? ifUnlisted
                : listed > directory.generations.getOrDefault(node, 0L) && !directory.asked.contains(listed);
        return replaced && directory.leftAt(eras).isPresent();
    }

    Provenance askingAs(long generation) {
        List<Long> latest = Stream.concat(Stream.of(generation), asked.stream())
                .limit(MAX_ASKED)
                .toList();
        return new Provenance(firstVersion, version, eras, generations, latest);
    }

    /** Whether a map's latest era follows from this directory, which has yet to take part in it. */
    boolean leadsTo(ClusterMap map) {
        return !map.eras().isEmpty()
                && !knows(map.eras().getLast().id())
                && leftAt(map).isEmpty();
    }

    /**
     * Whether it is ahead of a history that may be only a slip of the control nodes'. By joining that, it would drop its later
     * counts and partitions. The control nodes themselves must join, or there could be no witness.
     */
    boolean awaitsWitnesses(String node, ClusterMap map) {
        return leftAt(map).isPresent()
                && !map.eras().getLast().isWitnessed()
                && !map.control().hosts().contains(node);
    }

    private boolean knows(long eraId) {
        return eras.stream().anyMatch(era -> era.id == eraId);
    }

    /** By the clocks of the controllers that began them. */
    boolean beganAfter(Provenance other) {
        return !eras.isEmpty() && !other.eras.isEmpty() && eras.getLast().id > other.eras.getLast().id;
    }

    /** The first era of a later state that does not follow from all that this directory has seen. */
    Optional<Era> leftAt(ClusterMap later) {
        return leftAt(startsOf(later)).map(later.eras()::get);
    }

    private Optional<Integer> leftAt(List<Start> later) {
        if (eras.isEmpty() || later.isEmpty()) {
            return Optional.empty();
        }
        int shared = later.size() - 1;
        while (shared >= 0 && !knows(later.get(shared).id)) {
            shared--;
        }
        int next = shared + 1;
        if (shared >= 0 && later.get(shared).id == eras.getLast().id) {
            return next == later.size() || version <= later.get(next).afterVersion
                    ? Optional.empty()
                    : Optional.of(next);
        }
        return next == later.size() ? Optional.empty() : Optional.of(next);
    }

    private static Provenance of(ControlState state, long firstVersion, Predicate<String> wanted) {
        SortedMap<String, Long> generations = new TreeMap<>();
        for (NodeAddress node : state.map().nodes()) {
            if (wanted.test(node.id())) {
                generations.put(node.id(), node.generation());
            }
        }
        return new Provenance(firstVersion, state.version(), startsOf(state.map()), generations, List.of());
    }

    private static List<Start> startsOf(ClusterMap map) {
        return map.eras().stream()
                .map(era -> new Start(era.id(), era.afterVersion()))
                .toList();
    }
}
