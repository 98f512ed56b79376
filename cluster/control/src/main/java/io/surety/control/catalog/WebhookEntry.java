package io.surety.control.catalog;

import io.surety.api.NodeAddress;
import io.surety.api.Webhooks;
import io.surety.query.manifest.WebhookDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A webhook in the catalog.
 *
 * @param node the one whose turn it last was; empty if none has reported
 */
public record WebhookEntry(Webhooks.Duty duty, String node) {
    public WebhookDefinition definition() {
        return duty.definition();
    }

    public String name() {
        return definition().name();
    }

    /** One that was added before its task started could not name its first result. */
    public Webhooks.Duty dutyFor(TaskEntry started) {
        Webhooks.Duty due = duty.under(started.plan().calendar());
        return due.cursor().windowEnd() > started.start() ? due : due.at(Webhooks.Cursor.before(started.start() + 1));
    }

    /** The node that is to send it. */
    public String sender(ClusterMap map, Attendance attendance) {
        return inTurn(map, attendance).getFirst();
    }

    /** Whether a node is the one that would send it next. */
    public boolean hasStandbyAt(String candidate, ClusterMap map, Attendance attendance) {
        return inTurn(map, attendance).indexOf(candidate) == 1;
    }

    /** The sender, and then the others that could be. Turns run from the last member, which is the least likely to be the controller. */
    public List<String> inTurn(ClusterMap map, Attendance attendance) {
        List<String> all = new ArrayList<>(
                map.nodes().reversed().stream().map(NodeAddress::id).toList());
        Collections.rotate(all, -Math.max(0, all.indexOf(node)));
        List<String> able = all.stream()
                .filter(id -> !attendance.downSince().containsKey(id)
                        && !map.draining().contains(id))
                .toList();
        return able.isEmpty() ? all : able;
    }

    public WebhookEntry at(Webhooks.Cursor cursor, String newNode) {
        return new WebhookEntry(duty.at(cursor), newNode);
    }

    /** Its next generation, which goes on with every row. */
    public WebhookEntry renewed(Draft draft) {
        Webhooks.Cursor next = new Webhooks.Cursor(
                duty.cursor().owedFrom(), false, duty.cursor().missed(), null);
        return new WebhookEntry(
                new Webhooks.Duty(
                        draft.newId(), draft.version(), definition(), duty.taskId(), duty.slideSeconds(), next),
                node);
    }

    /** In a restored cluster it starts with every row, since its receiver may hold later ones from the old cluster. */
    public WebhookEntry restored() {
        return at(Webhooks.Cursor.before(duty.cursor().owedFrom()), "");
    }
}
