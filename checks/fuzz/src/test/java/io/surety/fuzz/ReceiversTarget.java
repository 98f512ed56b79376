package io.surety.fuzz;

import io.surety.protocol.SuretyException;
import io.surety.query.manifest.WebhookDefinition;
import io.surety.server.webhook.Receivers;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.Uncheck;

/** A node's file of webhook receivers. It is only read: nobody is contacted. */
final class ReceiversTarget {
    private static final String RECEIVERS = """
            pager:
              url: http://127.0.0.1:8080/hooks/grid?a=%20
              headers: {Authorization: Bearer 6f1c}
              plain_http: false
            other: {url: "https://[::1]/"}
            """;

    private ReceiversTarget() {}

    static Target create() {
        Path file = Uncheck.get(() -> Files.createTempFile("receivers", ".yaml"));
        file.toFile().deleteOnExit();
        WebhookDefinition webhook = Events.MANIFEST.webhooks().getFirst();
        return new Decoders(SuretyException.class).add(Decoders.utf8(RECEIVERS), text -> {
            Uncheck.run(() -> Files.write(file, text));
            new Receivers(file).require(webhook);
        });
    }
}
