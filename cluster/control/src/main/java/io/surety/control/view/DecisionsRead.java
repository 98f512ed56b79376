package io.surety.control.view;

import io.surety.control.catalog.Resumption;
import io.surety.control.catalog.Token;
import io.surety.dataflow.feed.Decisions;
import io.surety.dataflow.feed.FeedId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How far this run has read each task's globals and results, in case a removal gives some up. A new controller's may come
 * before its state does, so they are kept apart by the resumption that they follow. Used on the main loop.
 */
public final class DecisionsRead {
    private final Map<Token, Map<String, Long>> throughByOrigin = new HashMap<>();

    public void note(FeedId feed, Decisions read) {
        throughByOrigin
                .computeIfAbsent(new Token(read.origin().number(), read.origin().random()), _ -> new HashMap<>())
                .merge(feed.family(), read.span().through(), Math::max);
    }

    /** Takes each new state's feed families and last resumption. To go back past that is to give up the state too. */
    void follow(Set<String> families, Token last) {
        throughByOrigin.keySet().removeIf(origin -> origin.number() < last.number());
        throughByOrigin.values().forEach(byFamily -> byFamily.keySet().retainAll(families));
    }

    boolean anyLostIn(List<Resumption> history) {
        return throughByOrigin.entrySet().stream()
                .anyMatch(read -> history.stream()
                        .anyMatch(later -> later.wasMissedAt(read.getKey()) && anyLostAt(later, read.getValue())));
    }

    private static boolean anyLostAt(Resumption resumption, Map<String, Long> throughByFamily) {
        return throughByFamily.entrySet().stream()
                .anyMatch(read -> read.getValue() > resumption.decided().getOrDefault(read.getKey(), Long.MAX_VALUE));
    }
}
