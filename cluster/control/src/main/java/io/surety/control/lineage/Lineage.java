package io.surety.control.lineage;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Resumption;
import io.surety.control.catalog.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The starts that a data directory has been through. The rule is checked in {@code checks/models/directory-tokens.pml}.
 *
 * @param confirmed oldest first, up to the last token that the map is known to have listed as whole
 * @param offered the tokens since. The map may have listed any of them, and its reply been lost.
 * @param replacesAnother whether it began empty after its node had joined, under the token of the last whole directory
 * @param firstVersion the control state's version when it first joined. It may lack anything older.
 */
public record Lineage(
        List<Token> confirmed, List<Token> offered, boolean replacesAnother, long firstVersion, Seen seen) {
    private static final int KEPT_TOKENS = 64;
    private static final long NEVER = Long.MAX_VALUE;

    /**
     * What the directory keeps of the last map that its node acted on.
     *
     * @param version of the control state, which trails by a survey's period
     * @param groups those that it gave the node
     * @param controllers the control nodes' tokens
     */
    public record Seen(
            List<Resumption> resumptions,
            long version,
            long mapVersion,
            List<String> groups,
            SortedMap<String, Token> controllers) {
        static final Seen NOTHING = new Seen(List.of(), 0, 0, List.of(), new TreeMap<>());

        static Seen of(ClusterMap map, long version, String node) {
            SortedMap<String, Token> controllers = new TreeMap<>();
            map.control().hosts().forEach(host -> controllers.put(host, map.tokenOf(host)));
            return new Seen(
                    map.resumptions().stream().map(Resumption::withoutMarks).toList(),
                    version,
                    map.version(),
                    map.groupsOn(node),
                    controllers);
        }

        /** Whether this history has gone on from before something that another directory has seen, with no removal to declare that. */
        boolean hasGivenUp(Seen other) {
            return other.resumptions.stream()
                    .map(Resumption::token)
                    .flatMap(
                            token -> Resumption.givingUp(
                                    resumptions, token, token.equals(other.resumption()) ? other.version : 0)
                                    .stream())
                    .anyMatch(parting -> !parting.byRemoval());
        }

        Token resumption() {
            return Resumption.lastOf(resumptions);
        }
    }

    static Lineage beginning(Token listed, boolean replacesAnother) {
        return new Lineage(List.of(listed), List.of(), replacesAnother, NEVER, Seen.NOTHING);
    }

    boolean hasJoined() {
        return firstVersion != NEVER;
    }

    Token lastConfirmed() {
        return confirmed.getLast();
    }

    Token newest() {
        return offered.isEmpty() ? lastConfirmed() : offered.getLast();
    }

    /** Whoever holds a token from before all of these is out of date, and has nothing against the directory. */
    public boolean includes(Token held) {
        return held.number() < confirmed.getFirst().number() || confirmed.contains(held) || offered.contains(held);
    }

    Lineage confirming(Token listed) {
        int count = offered.indexOf(listed) + 1;
        return new Lineage(
                latest(confirmed, offered.subList(0, count)),
                List.copyOf(offered.subList(count, offered.size())),
                replacesAnother,
                firstVersion,
                seen);
    }

    Lineage renewed(long random) {
        return new Lineage(
                confirmed, latest(offered, List.of(newest().next(random))), replacesAnother, firstVersion, seen);
    }

    Lineage continuingFrom(Token listed) {
        return new Lineage(List.of(listed), List.of(), replacesAnother, firstVersion, seen);
    }

    Lineage inUseSince(long version) {
        return new Lineage(confirmed, offered, replacesAnother, version, seen);
    }

    Lineage seeing(Seen now) {
        return new Lineage(confirmed, offered, replacesAnother, firstVersion, now);
    }

    private static List<Token> latest(List<Token> earlier, List<Token> later) {
        List<Token> all = new ArrayList<>(earlier);
        all.addAll(later);
        return List.copyOf(all.subList(Math.max(0, all.size() - KEPT_TOKENS), all.size()));
    }
}
