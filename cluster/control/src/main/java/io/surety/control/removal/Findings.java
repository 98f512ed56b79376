package io.surety.control.removal;

import io.surety.api.NodeAddress;
import io.surety.consensus.LogSummary;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.requests.NodeEdits;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All that a removal is planned from. The plan is a pure function of it, so a refusal has changed nothing.
 *
 * @param leaving the nodes to remove
 * @param map the newest. It has version 0 if no node knows one, as on the directories of an earlier release.
 * @param answers all that came
 * @param witnesses those that came from directories of the map's history, by node
 * @param awaited nodes that may yet answer, and so are not taken for down
 * @param hasController whether a controller has vouched for the map
 */
public record Findings(
        List<String> leaving,
        ClusterMap map,
        List<Testimony> answers,
        Map<String, Testimony> witnesses,
        Set<String> awaited,
        boolean hasController) {
    /**
     * A removal that every group will outlive.
     *
     * @param electors the control nodes that must accept it before they can choose a controller; none if there is one
     * @param givesUp a sentence for each group that may lose something
     * @param losing the groups that have lost the logs of a majority
     */
    public record Plan(List<String> electors, List<String> givesUp, List<String> losing) {}

    /** A node that the controller keeps out, or that knows a later state than the chosen one, has no copy to offer. */
    public static Findings of(
            List<String> leaving,
            ControlState state,
            Map<String, Testimony> answers,
            Set<String> awaited,
            boolean hasController) {
        Map<String, Testimony> witnesses = new TreeMap<>(answers);
        witnesses.values().removeIf(said -> hasController ? !said.joined() : said.version() > state.version());
        return new Findings(leaving, state.map(), List.copyOf(answers.values()), witnesses, awaited, hasController);
    }

    /**
     * The witness with the newest control state. A state that lists none of the surviving control nodes' directories comes
     * last: those have been put back to before it, on purpose.
     */
    public static Optional<String> bestInformed(Map<String, Testimony> witnesses) {
        return witnesses.entrySet().stream()
                .max(Map.Entry.comparingByValue(Comparator.comparing((Testimony said) -> listsAny(said, witnesses))
                        .thenComparingLong(Testimony::version)))
                .map(Map.Entry::getKey);
    }

    private static boolean listsAny(Testimony said, Map<String, Testimony> witnesses) {
        return said.controllers().entrySet().stream().anyMatch(listed -> {
            Testimony controller = witnesses.get(listed.getKey());
            return controller != null
                    && controller.directory() != null
                    && controller.directory().includes(listed.getValue());
        });
    }

    /** Throws a refusal, which is retryable if more answers could lift it. */
    public Plan plan() {
        if (hasController && map.removed().containsAll(leaving)) {
            return new Plan(List.of(), List.of(), List.of());
        }
        requireStopped();
        NodeEdits.requireCopiesWithout(map, leaving);
        List<String> electors = hasController ? List.of() : electors();
        List<String> givesUp = new ArrayList<>();
        List<String> losing = new ArrayList<>();
        for (Part part : Part.allOf(map)) {
            List<String> others = staying(part.placement().replicas());
            if (isTouched(part.placement().hosts()) && others.stream().noneMatch(witnesses::containsKey)) {
                throw needs(others, part.title());
            }
            if (part.started() && part.group() != null) {
                lossOf(part.title(), part.group(), part.placement()).ifPresent(givesUp::add);
                List<String> voters = votersOf(part.group(), part.placement());
                int lost = withoutLogs(voters, part.group()).size();
                // Two of four are enough: a swap may have ended since the furthest log, and left them a majority.
                if (isTouched(voters) && lost > 1 && 2 * lost >= voters.size()) {
                    losing.add(part.group());
                }
            }
        }
        return new Plan(electors, givesUp, losing);
    }

    public List<String> emptied() {
        return witnesses.keySet().stream().filter(this::isEmpty).toList();
    }

    private void requireStopped() {
        List<String> running = said(Testimony::running);
        List<String> lingering = said(Testimony::lingering);
        if (!running.isEmpty()) {
            throw NodeEdits.running(running.getFirst());
        }
        if (!lingering.isEmpty()) {
            throw refusal(ErrorCode.UNAVAILABLE, lingering.getFirst() + " still answers, slowly; stop it first");
        }
    }

    private List<String> electors() {
        Placement control = map.control();
        List<String> involved = Stream.concat(control.hosts().stream(), votersOf(Part.CONTROL, control).stream())
                .distinct()
                .toList();
        List<String> down = silent(staying(control.replicas()));
        if (!down.isEmpty()) {
            throw needs(down, "the control group");
        }
        if (!isTouched(involved)) {
            throw refusal(ErrorCode.UNAVAILABLE, "no controller answers; ask again");
        }
        if (map.version() > 0 && furthest(Part.CONTROL, control).isEmpty()) {
            throw refusal(
                    ErrorCode.CONFLICT, "no other node has the control group's log; start one on its own directory");
        }
        requireNewestMap();
        requireAcquainted();
        List<String> unfinished = silent(staying(said(Testimony::unfinished)));
        if (!unfinished.isEmpty()) {
            throw refusal(
                    ErrorCode.CONFLICT,
                    "the removal of " + NodeAddress.named(unfinished.stream()) + " is unfinished; name that too");
        }
        return involved.stream().filter(witnesses::containsKey).toList();
    }

    /** No ban ends that wait, so nobody would be elected to make the removal. */
    private void requireAcquainted() {
        List<String> unaware = staying(said(Testimony::unknownTo));
        if (!unaware.isEmpty()) {
            throw refusal(
                    ErrorCode.CONFLICT,
                    unaware.getFirst() + " waits on an old copy of its directory, from before a control node was added;"
                            + " start it on its latest directory, or else move that one away and start it empty");
        }
    }

    /** A majority may have gone on without the rest, so one of any majority must answer, from its disk. */
    private void requireNewestMap() {
        List<String> members = map.nodes().stream().map(NodeAddress::id).toList();
        List<String> down = silent(staying(members));
        long unheard = members.stream()
                .filter(node -> !witnesses.containsKey(node) || isEmpty(node))
                .count();
        if (!down.isEmpty() && 2 * unheard > members.size()) {
            throw needs(down, "the cluster");
        }
        // Every group outlives the first node that it loses. For a second, only a map can tell.
        if (map.version() == 0
                && Stream.concat(leaving.stream(), map.removed().stream())
                                .distinct()
                                .count()
                        > 1) {
            throw refusal(
                    ErrorCode.CONFLICT,
                    "no node has a map of what that would strand; start " + NodeAddress.named(leaving.stream())
                            + " once more, with an empty directory if need be");
        }
    }

    private Optional<String> lossOf(String title, String group, Placement placement) {
        List<String> voters = votersOf(group, placement);
        if (!isTouched(voters)) {
            return Optional.empty();
        }
        List<String> left = staying(voters);
        if (2 * left.size() <= voters.size()) {
            throw NodeEdits.wouldStrand(leaving, voters, title);
        }
        List<String> lost = withoutLogs(voters, group);
        String goesOn = furthest(group, placement)
                .map(node -> ", and goes on from the copy on " + node)
                .orElse("");
        if (2 * lost.size() >= voters.size()) {
            List<String> doubted = lost.stream()
                    .filter(left::contains)
                    .filter(node -> logOf(node, group).isPresent())
                    .toList();
            List<String> gone =
                    lost.stream().filter(node -> !doubted.contains(node)).toList();
            String loses = title + " loses whatever only " + String.join(" and ", gone);
            return Optional.of(
                    2 * gone.size() >= voters.size()
                            ? loses + " held" + goesOn
                            : loses + " still held, if " + String.join(" or ", doubted)
                                    + " is on an old or partly refilled directory" + goesOn);
        }
        List<String> down =
                silent(left.stream().filter(node -> !lost.contains(node)).toList());
        return 2 * (lost.size() + down.size()) < voters.size()
                ? Optional.empty()
                : Optional.of(title + " loses whatever only " + String.join(" and ", lost) + " still held, if "
                        + String.join(" or ", down) + " returns on an empty or old directory");
    }

    /** An emptied node joins the cluster long before its replicas are refilled, so each log must speak for itself. */
    private List<String> withoutLogs(List<String> voters, String group) {
        List<String> left = staying(voters);
        return voters.stream()
                .filter(node -> !left.contains(node) || lacksLog(node, group))
                .toList();
    }

    /** A log that has not caught up since its start may be an old copy, however it stopped. The map speaks for a silent node. */
    private boolean lacksLog(String node, String group) {
        return witnesses.containsKey(node)
                ? logOf(node, group).map(LogSummary::doubted).orElse(true)
                : map.enrolmentOf(node).refilling();
    }

    /** The map says where a group should be. Only its logs say who votes, and a removed node may still be a voter. */
    private List<String> votersOf(String group, Placement placement) {
        return furthest(group, placement)
                .flatMap(node -> logOf(node, group))
                .map(LogSummary::voters)
                .filter(voters -> !voters.isEmpty())
                .orElse(placement.founders());
    }

    private Optional<String> furthest(String group, Placement placement) {
        return placement.hosts().stream()
                .filter(node -> logOf(node, group).isPresent())
                .max(Comparator.comparing(node -> logOf(node, group).orElseThrow(), LogSummary.BY_PROGRESS));
    }

    private Optional<LogSummary> logOf(String node, String group) {
        return Optional.ofNullable(witnesses.get(node))
                .map(witness -> witness.logs().get(group));
    }

    private boolean isEmpty(String node) {
        return witnesses.containsKey(node)
                && Objects.requireNonNull(witnesses.get(node)).directory() == null;
    }

    private boolean isTouched(List<String> nodes) {
        return nodes.stream().anyMatch(leaving::contains);
    }

    private List<String> staying(List<String> nodes) {
        return nodes.stream()
                .filter(node -> !leaving.contains(node) && !map.removed().contains(node))
                .toList();
    }

    private List<String> silent(List<String> nodes) {
        return nodes.stream().filter(node -> !witnesses.containsKey(node)).toList();
    }

    private List<String> said(Function<Testimony, List<String>> nodes) {
        return answers.stream().map(nodes).flatMap(List::stream).distinct().toList();
    }

    private SuretyException needs(List<String> silent, String part) {
        List<String> slow = silent.stream().filter(awaited::contains).toList();
        return slow.isEmpty()
                ? refusal(
                        ErrorCode.CONFLICT,
                        part + " is also without " + NodeAddress.named(silent.stream())
                                + ", from which nothing has come for seconds. If that has stopped, start it first,"
                                + " with an empty directory and its own id if its machine is lost")
                : refusal(
                        ErrorCode.UNAVAILABLE,
                        NodeAddress.named(slow.stream()) + " did not answer in time, or has yet to join; ask again");
    }

    private SuretyException refusal(ErrorCode code, String reason) {
        return NodeEdits.notRemoved(code, leaving, reason);
    }
}
