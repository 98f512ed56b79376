package io.surety.control.catalog.edits;

import io.surety.api.Applied;
import io.surety.api.ResultQuery;
import io.surety.api.Webhooks;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.WebhookEntry;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.WebhookDefinition;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** What users and senders do to webhooks, as changes to a {@link Draft}. */
public final class WebhookEdits {
    /** All of them are in every update of the control state. */
    private static final int MAX_WEBHOOKS = 32;

    private WebhookEdits() {}

    /** A report may be a late copy, so it never moves a cursor back. */
    public static void take(Draft draft, String node, List<Webhooks.Report> reports) {
        ClusterMap map = draft.map();
        for (WebhookEntry entry : draft.webhooks()) {
            List<String> inTurn = entry.inTurn(map, draft.attendance());
            for (Webhooks.Report report : reports) {
                if (report.id() == entry.duty().id()
                        && node.equals(inTurn.getFirst())
                        && report.cursor().owedFrom() >= entry.duty().cursor().owedFrom()) {
                    draft.put(entry.at(report.cursor(), report.handsOn() ? inTurn.get(1 % inTurn.size()) : node));
                }
            }
        }
    }

    /** One that changes begins afresh, since its receiver holds no rows for the changes to build on. */
    static Applied.Change apply(Draft draft, WebhookDefinition wanted) {
        WebhookEntry before = draft.webhook(wanted.name()).orElse(null);
        if (before != null && before.definition().equals(wanted)) {
            return unchanged(wanted);
        }
        if (before == null && draft.webhooks().size() >= MAX_WEBHOOKS) {
            throw new SuretyException(
                    ErrorCode.INVALID_MANIFEST, "a cluster holds at most " + MAX_WEBHOOKS + " webhooks");
        }
        TaskEntry task = draft.map()
                .task(wanted.task())
                .orElseThrow(() -> CatalogEdits.conflict("task " + wanted.task() + " was deleted"));
        Revisions revisions = Revisions.of(draft.map(), task);
        Long first = revisions.first();
        if (first != null) {
            first = Math.max(
                    first,
                    task.resultThrough(
                            revisions.through(feed -> draft.markOf(feed).safe())));
        }
        Long past = revisions.all().getFirst().bounds().pastThrough();
        if (past != null) {
            // Nobody is to be alerted of a backfill.
            first = Math.max(task.resultAfter(past), Objects.requireNonNullElse(first, Long.MIN_VALUE));
        }
        Webhooks.Cursor start = Webhooks.Cursor.before(first == null ? ResultQuery.FIRST : first);
        // It stays with its node, which ends the old deliveries before it begins the new.
        draft.put(new WebhookEntry(
                new Webhooks.Duty(
                        draft.newId(),
                        draft.version(),
                        wanted,
                        task.taskId(),
                        task.schedule().longestStepSeconds(),
                        start),
                before == null ? "" : before.node()));
        draft.record((before == null ? "added" : "changed") + " webhook " + wanted.name(), "requested");
        return new Applied.Change(wanted.name(), before == null ? "created" : "updated", first);
    }

    /** Call it when results that may have been sent are made again. Changes could not build on what the receivers hold. */
    public static void renew(Draft draft, List<TaskEntry> tasks) {
        tasks.forEach(task -> of(draft, task).forEach(entry -> draft.put(entry.renewed(draft))));
    }

    public static Applied.Change unchanged(WebhookDefinition wanted) {
        return new Applied.Change(wanted.name(), CatalogEdits.UNCHANGED, null);
    }

    public static void delete(Draft draft, WebhookEntry entry, String cause) {
        draft.removeWebhook(entry.name());
        draft.record("deleted webhook " + entry.name(), cause);
    }

    public static void requireNone(Draft draft, TaskEntry task) {
        String names = of(draft, task).stream().map(WebhookEntry::name).collect(Collectors.joining(", "));
        if (!names.isEmpty()) {
            throw CatalogEdits.conflict("task " + task.name() + " has webhooks: " + names + "; delete those first");
        }
    }

    static List<WebhookEntry> of(Draft draft, TaskEntry task) {
        return draft.webhooks().stream()
                .filter(entry -> entry.duty().taskId() == task.taskId())
                .toList();
    }
}
