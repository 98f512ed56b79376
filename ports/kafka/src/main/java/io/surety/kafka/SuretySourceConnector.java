package io.surety.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ConnectorTransactionBoundaries;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.source.SourceTask;

/** Writes a task's results to a topic. */
public final class SuretySourceConnector extends SourceConnector {
    private static final String EXACTLY_ONCE = "exactly.once.support";

    private Map<String, String> settings = Map.of();

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public ConfigDef config() {
        return Settings.ofSource();
    }

    @Override
    public void start(Map<String, String> given) {
        settings = given;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return SuretySourceTask.class;
    }

    /** Results are one sequence, so they have one writer. */
    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        return List.of(settings);
    }

    /** Connect's default would repeat results without a word, on a worker that has no transactions. */
    @Override
    public Config validate(Map<String, String> given) {
        Config checked = super.validate(given);
        String boundary = given.get(SourceTask.TRANSACTION_BOUNDARY_CONFIG);
        if (!given.containsKey(EXACTLY_ONCE)) {
            return Settings.object(
                    checked,
                    EXACTLY_ONCE,
                    null,
                    "Set " + EXACTLY_ONCE
                            + "=required and transaction.boundary=connector. If results may be repeated after a crash, set it to requested.");
        }
        // With any other, a task that is stopped while Kafka is slow commits half of a result.
        if ("required".equalsIgnoreCase(given.get(EXACTLY_ONCE)) && !"connector".equalsIgnoreCase(boundary)) {
            return Settings.object(
                    checked,
                    SourceTask.TRANSACTION_BOUNDARY_CONFIG,
                    boundary,
                    "Set transaction.boundary=connector, so that a result's parts are committed together.");
        }
        return Settings.byRow(given) ? validateByRow(given, checked) : checked;
    }

    private static Config validateByRow(Map<String, String> given, Config checked) {
        if (!"changes".equals(given.getOrDefault(Settings.ROWS, "changes"))) {
            return Settings.object(
                    checked,
                    Settings.ROWS,
                    given.get(Settings.ROWS),
                    "Records by row are always changes: leave this out.");
        }
        if (!"required".equalsIgnoreCase(given.get(EXACTLY_ONCE)) && given.get(Settings.FROM) == null) {
            return Settings.object(
                    checked,
                    Settings.FROM,
                    null,
                    "Without transactions, records by row need " + Settings.FROM
                            + ". A crash before the first offset is stored could otherwise leave rows that are gone.");
        }
        return checked;
    }

    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> given) {
        return ExactlyOnceSupport.SUPPORTED;
    }

    @Override
    public ConnectorTransactionBoundaries canDefineTransactionBoundaries(Map<String, String> given) {
        return ConnectorTransactionBoundaries.SUPPORTED;
    }

    @Override
    public boolean alterOffsets(Map<String, String> given, Map<Map<String, ?>, Map<String, ?>> offsets) {
        offsets.forEach((partition, offset) -> {
            if (offset == null || partition.containsKey(SpreadKeys.PART)) {
                return;
            }
            if (!(partition.get(SuretySourceTask.TASK) instanceof String
                    && offset.get(SuretySourceTask.FROM) instanceof Number)) {
                throw new ConnectException("a partition is {\"task\": NAME}, and its offset {\"from\": WINDOW_END}");
            }
            if (Settings.byRow(given) && !offset.containsKey(SuretySourceTask.BASE)) {
                throw new ConnectException(
                        "records by row cannot skip results, since rows that went meanwhile would stay: empty the topic and delete the offsets");
            }
        });
        return true;
    }

    @Override
    public void stop() {}
}
