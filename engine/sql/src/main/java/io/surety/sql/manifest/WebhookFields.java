package io.surety.sql.manifest;

import io.surety.query.manifest.WebhookDefinition;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** A webhook in a manifest. No error repeats what was given, since that may be a URL with a secret. */
public final class WebhookFields {
    private static final String BY_NAME =
            "give a task, and the name of a receiver in the nodes' receivers.yaml, where its url and headers belong";

    private WebhookFields() {}

    public static WebhookDefinition read(Entry entry, List<String> tasks) {
        Entry receiver = entry.get("receiver");
        if (!receiver.node().isString() || !Entry.isName(receiver.node().asString())) {
            throw entry.error(BY_NAME);
        }
        Entry task = entry.withFields("task", "receiver").get("task");
        if (!tasks.contains(task.text())) {
            throw task.error("there is no such task");
        }
        return new WebhookDefinition(entry.checkedName(), task.text(), receiver.text());
    }

    public static void write(WebhookDefinition webhook, ObjectNode out) {
        out.put("task", webhook.task()).put("receiver", webhook.receiver());
    }
}
