package io.surety.control.catalog;

import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Open;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The end of an MQTT session, which the map holds for a group that could not take it. See
 * journal/bugs/sessions-that-did-not-end.md.
 */
public record CleanStart(long client, long nonce, long token, long earliestMs, long latestMs) {
    /** In all groups together, since every change of the map carries their starts to every node. Each has up to three. */
    private static final int MAX_DEVICES = 4096;

    public record Batch(int group, List<CleanStart> starts) {}

    public static CleanStart of(Open open) {
        Connection made = open.connection();
        return new CleanStart(made.client(), made.nonce(), made.token(), open.earliestMs(), open.latestMs());
    }

    public Open asStep() {
        return new Open(new Connection(client, nonce, 0, token), false, earliestMs, latestMs);
    }

    /** A client with a token also ends the session that 0.3.0 named after both, which is what {@code token} digests. */
    private long device() {
        return token == 0 ? client : token;
    }

    /** A session's latest is enough. If there are too many, any of the group's sessions may have ended. */
    public static void hold(Draft draft, Batch batch) {
        List<SideGroup> groups = draft.map().sessions();
        SideGroup group = groups.get(batch.group);
        Map<List<Long>, CleanStart> bySession = new LinkedHashMap<>();
        Stream.concat(group.cleanStarts().stream(), batch.starts.stream())
                .forEach(start -> bySession.merge(
                        List.of(start.client, start.token),
                        start,
                        (old, next) -> old.latestMs > next.latestMs ? old : next));
        long devices = Stream.concat(
                        groups.stream().flatMap(each -> each.cleanStarts().stream()), batch.starts.stream())
                .mapToLong(CleanStart::device)
                .distinct()
                .count();
        if (devices > MAX_DEVICES) {
            SideGroup.note(draft, SideGroup.Setback.DOUBT, group.name()::equals);
        } else {
            put(draft, group.holding(List.copyOf(bySession.values())));
        }
        // Or a node that has yet to hear of this could resume the session.
        draft.catalogChanged();
    }

    /** For those that their group has committed. */
    public static void drop(Draft draft, Batch batch) {
        SideGroup group = draft.map().sessions().get(batch.group);
        Set<CleanStart> taken = Set.copyOf(batch.starts);
        put(
                draft,
                group.holding(group.cleanStarts().stream()
                        .filter(start -> !taken.contains(start))
                        .toList()));
    }

    private static void put(Draft draft, SideGroup changed) {
        draft.putSessions(draft.map().sessions().stream()
                .map(group -> group.name().equals(changed.name()) ? changed : group)
                .toList());
    }
}
