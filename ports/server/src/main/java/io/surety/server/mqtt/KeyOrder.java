package io.surety.server.mqtt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a connection's readings of one key take their arrival times in the order sent. Until one has its verdict it may
 * need a new time, so the next gets none before that, except in a {@link Convoy}. Used on the connection's loop.
 */
final class KeyOrder {
    /** A message's place in the lines of its keys. */
    private static final class Place {
        final Convoy.Member member;
        final Set<Integer> keys;
        final CompletableFuture<?> over;

        /** The next in all those lines, if it is in no other. */
        @Nullable
        Place next;

        Place(Convoy.Member member, Set<Integer> keys, CompletableFuture<?> over) {
            this.member = member;
            this.keys = keys;
            this.over = over;
        }
    }

    private final Map<Integer, Place> lastByKey = new HashMap<>();
    private final Map<Convoy.Member, Place> places = new HashMap<>();
    private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);

    /** Completes once the keys of all earlier messages are known. */
    CompletableFuture<?> turnToRead(CompletableFuture<?> read) {
        CompletableFuture<?> earlier = lastRead;
        lastRead = read;
        return earlier;
    }

    /** Completes once the earlier rows of these keys have their verdicts. It fails if any was given up. */
    CompletableFuture<?> turnToSave(Convoy.Member member, List<Integer> keys, CompletableFuture<?> over) {
        Place place = new Place(member, Set.copyOf(keys), over);
        places.put(member, place);
        Set<Place> earlier = new HashSet<>();
        for (int key : place.keys) {
            Place last = lastByKey.put(key, place);
            if (last != null) {
                earlier.add(last);
            }
        }
        for (Place last : earlier) {
            if (earlier.size() == 1 && last.keys.equals(place.keys)) {
                last.next = place;
            }
        }
        var _ = over.thenRun(() -> keys.forEach(key -> lastByKey.remove(key, place)));
        var _ = over.whenComplete((_, _) -> places.remove(member));
        return CompletableFuture.allOf(earlier.stream().map(last -> last.over).toArray(CompletableFuture<?>[]::new));
    }

    /** Those that wait only for a message and for each other, in order. */
    List<Convoy.Member> behind(Convoy.Member head) {
        List<Convoy.Member> line = new ArrayList<>();
        for (Place at = Objects.requireNonNull(places.get(head)).next; at != null; at = at.next) {
            line.add(at.member);
        }
        return line;
    }
}
