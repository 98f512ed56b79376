package io.surety.consensus.replica;

import io.surety.consensus.replica.Contacts.Contact;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * A spell in which a healthy group has no beats or pulses of its own. Any envelope from a member's node counts as one, so
 * a node that fails is noticed as soon as ever. A group that fails by itself is noticed when the spell runs out.
 */
final class Rest {
    private static final int LEADER_MS = 8 * Ticker.BEAT_MS;
    private static final int FOLLOWER_MS = LEADER_MS + Ticker.BEAT_MS;

    /** After this long, an envelope or an answer is overdue. */
    static final int OVERDUE_MS = 2 * Ticker.BEAT_MS;

    private final Seat seat;
    private final List<Contact> contacts = new ArrayList<>();
    private ObjLongConsumer<String> onHeard = (_, _) -> {};
    private long untilMs;

    Rest(Seat seat) {
        this.seat = seat;
    }

    /** @param onHeard told by {@link #vouch} when each of the nodes was last heard */
    void begin(Collection<String> nodes, ObjLongConsumer<String> onHeard) {
        this.onHeard = onHeard;
        contacts.clear();
        nodes.forEach(node -> contacts.add(seat.host().mail().contact(node)));
        untilMs = monotonicMs() + (seat.core().isLeader() ? LEADER_MS : FOLLOWER_MS);
    }

    boolean isOn() {
        return !contacts.isEmpty();
    }

    boolean involves(String node) {
        return contacts.stream().anyMatch(contact -> contact.node.equals(node));
    }

    /** A follower's goes on through a silence, since a leader that was only held up would not know that it had ended. */
    void tick() {
        if (!isOn()) {
            return;
        }
        boolean leads = seat.core().isLeader();
        boolean over = monotonicMs() >= untilMs;
        for (Contact contact : contacts) {
            contact.expectsBeat |= leads;
            contact.expectsPulse |= !leads;
            over |= leads && seat.nowMs() - contact.heardAtMs >= OVERDUE_MS;
        }
        if (over) {
            end();
        }
    }

    /** Call this before asking how long a member has been silent. */
    void vouch() {
        for (Contact contact : contacts) {
            onHeard.accept(contact.node, contact.heardAtMs);
        }
    }

    void end() {
        vouch();
        cancel();
    }

    void cancel() {
        contacts.clear();
    }

    private long monotonicMs() {
        return seat.host().platform().clock().monotonicMs();
    }
}
