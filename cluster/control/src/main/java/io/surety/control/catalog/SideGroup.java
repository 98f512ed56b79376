package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.api.MqttSessions.Setbacks;
import java.util.List;
import java.util.function.Predicate;

/**
 * A consensus group that belongs to no stream: the kept messages, or a share of the MQTT sessions. It is placed when it
 * is first needed, and never deleted.
 *
 * @param name that of the group, and of its {@link Part}
 * @param version the control state's version that created it
 * @param doubt with {@code loss} and {@code declaredReturn}, the {@link Setbacks} of a group of sessions
 * @param cleanStarts those that a group of sessions may not have taken yet
 */
public record SideGroup(
        String name,
        long version,
        Placement placement,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long doubt,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long loss,

        @JsonAlias("era") @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long declaredReturn,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<CleanStart> cleanStarts) {
    public static final String SESSIONS = "sessions-";

    /** What may have made a group of sessions forget steps. */
    public enum Setback {
        DOUBT,
        LOSS,
        DECLARED_RETURN
    }

    public SideGroup(String name, long version, Placement placement) {
        this(name, version, placement, 0, 0, 0, List.of());
    }

    /** Has the chosen groups of sessions doubt the messages that they hold. */
    public static void note(Draft draft, Setback setback, Predicate<String> byName) {
        draft.putSessions(draft.map().sessions().stream()
                .map(group -> byName.test(group.name) ? group.after(setback, draft.clusterTimeMs()) : group)
                .toList());
    }

    /** The numbers go on from the clock, since the map may have gone back too. */
    private SideGroup after(Setback setback, long nowMs) {
        long next = Math.max(Math.max(doubt, declaredReturn) + 1, nowMs);
        return new SideGroup(
                name,
                version,
                placement,
                next,
                setback == Setback.LOSS ? next : loss,
                setback == Setback.DECLARED_RETURN ? next : declaredReturn,
                cleanStarts);
    }

    public Setbacks setbacks() {
        return new Setbacks(doubt, loss, declaredReturn);
    }

    public boolean keepsMessages() {
        return name.equals(KeptEntry.NAME);
    }

    public String title() {
        return keepsMessages()
                ? "the kept messages"
                : "group " + name.substring(SESSIONS.length()) + " of the MQTT sessions";
    }

    SideGroup with(Placement newPlacement) {
        return new SideGroup(name, version, newPlacement, doubt, loss, declaredReturn, cleanStarts);
    }

    SideGroup holding(List<CleanStart> starts) {
        return new SideGroup(name, version, placement, doubt, loss, declaredReturn, starts);
    }
}
