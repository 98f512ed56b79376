package io.surety.control.lineage;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Enrolment;
import io.surety.control.catalog.Resumption;
import io.surety.control.catalog.Token;
import io.surety.control.catalog.recovery.Mending;
import io.surety.control.catalog.requests.NodeEdits;
import io.surety.control.lineage.JoinCalls.Admission;
import io.surety.control.lineage.JoinCalls.Reply;
import io.surety.control.lineage.JoinCalls.Request;
import io.surety.control.lineage.JoinCalls.Verdict;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/**
 * The controller's side of {@link Joining}.
 *
 * @param runsWithout whether each part that a map gives a node is known to have a current copy on another
 * @param whereNow see {@link NodeEdits#admit}
 */
public record Doorkeeper(BiPredicate<String, ClusterMap> runsWithout, UnaryOperator<NodeAddress> whereNow) {
    /** Changes nothing. Unless the map is known to be current, only {@link Verdict#GO_ON} may be passed on. */
    public Reply check(Request request, ClusterMap map) {
        return new Reply(judge(request, map), map.tokenOf(request.node().id()), null);
    }

    /** The same, but lists the process and the token that it offers, if its directory passes. */
    public Reply admit(Request request, Draft draft, SortedMap<Long, Long> closed) {
        ClusterMap before = draft.map();
        Reply checked = check(request, before);
        Lineage directory = request.directory();
        Token offer = request.offer();
        if (checked.verdict() != Verdict.GO_ON || directory == null || offer == null) {
            return checked;
        }
        String node = request.node().id();
        NodeEdits.admit(draft, request.node(), whereNow);
        // A removal may have given up the commit that listed it.
        Lineage confirmed = directory.confirming(checked.listed());
        Token whole = request.whole() ? offer : confirmed.lastConfirmed();
        boolean refilling = !request.whole();
        draft.put(new Enrolment(node, whole, offer, draft.version(), refilling));
        if (refilling && !before.nodes().contains(request.node())) {
            Mending.labelStarted(draft, node);
        }
        boolean sawMore = Standing.of(directory, node, before) == Standing.SAW_MORE;
        Optional<Resumption> missed = Resumption.following(directory.seen().resumption(), before);
        return new Reply(
                Verdict.GO_ON,
                whole,
                new Admission(
                        draft.version(),
                        // It may have deleted a log that this history still gives it.
                        sawMore ? draft.version() : firstVersionOf(directory, before, draft.version()),
                        Lineage.Seen.of(draft.map(), draft.version(), node),
                        sawMore,
                        missed.map(Resumption::safe).orElseGet(TreeMap::new),
                        closed,
                        missed.isPresent() || sawMore
                                ? null
                                : before.enrolmentOf(node).latest()));
    }

    private Verdict judge(Request request, ClusterMap map) {
        String node = request.node().id();
        Lineage directory = request.directory();
        if (directory == null) {
            long listed = map.node(node).map(NodeAddress::generation).orElse(0L);
            return request.firstProcess() && listed != 0 ? Verdict.NOT_NEW : Verdict.GO_ON;
        }
        if (map.removed().contains(node)) {
            // It is refused when it is to be listed, and its directory is left as it is.
            return Verdict.GO_ON;
        }
        return switch (Standing.of(directory, node, map)) {
            case CURRENT, SAW_MORE -> Verdict.GO_ON;
            case OLDER -> Verdict.REFILL;
            case STRANGER -> Verdict.SET_ASIDE;
            case GIVEN_UP -> runsWithout.test(node, map) ? Verdict.SET_ASIDE : Verdict.STAY_OUT;
            case AHEAD -> Verdict.STAY_OUT;
        };
    }

    /** A node's first directory may found the groups that it was given before it joined, since no other can have held them. */
    private static long firstVersionOf(Lineage directory, ClusterMap map, long joinVersion) {
        if (directory.hasJoined()) {
            return directory.firstVersion();
        }
        return directory.replacesAnother() || map.resumptions().isEmpty()
                ? joinVersion
                : map.resumptions().getFirst().afterVersion();
    }
}
