package io.surety.kafka;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Feeds a stream from topics. */
public final class SuretySinkConnector extends SinkConnector {
    static final String DEAD_LETTERS = "errors.deadletterqueue.topic.name";
    private static final String TOLERANCE = "errors.tolerance";
    private static final String ISOLATION = "consumer.override.isolation.level";
    static final String READ_COMMITTED_ONLY =
            "Set " + ISOLATION + "=read_committed, or the records of aborted transactions would count."
                    + " If the worker allows no override, give it consumer.isolation.level=read_committed, and set "
                    + Settings.WORKER_READS_COMMITTED + "=true here.";

    private Map<String, String> settings = Map.of();

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public ConfigDef config() {
        return Settings.ofSink();
    }

    @Override
    public void start(Map<String, String> given) {
        settings = given;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return SuretySinkTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        return Collections.nCopies(maxTasks, settings);
    }

    /** Under Connect's defaults one refused reading would stop the task, and every reading behind it would turn late. */
    @Override
    public Config validate(Map<String, String> given) {
        Config checked = super.validate(given);
        if (!hasDeadLetterTopic(given) && !Boolean.parseBoolean(given.get("errors.log.enable"))) {
            checked = Settings.object(
                    checked,
                    DEAD_LETTERS,
                    null,
                    "Refused readings need a place to go: set " + DEAD_LETTERS + ", or else errors.log.enable=true.");
        }
        if (!"all".equalsIgnoreCase(given.get(TOLERANCE))) {
            checked = Settings.object(
                    checked,
                    TOLERANCE,
                    given.get(TOLERANCE),
                    "Set " + TOLERANCE + "=all, or one refused reading would hold up the rest until they were late.");
        }
        if (!readsCommitted(given)) {
            checked = Settings.object(checked, ISOLATION, given.get(ISOLATION), READ_COMMITTED_ONLY);
        }
        return checked;
    }

    /** A plugin can neither choose its consumer's level nor see the worker's settings. */
    static boolean readsCommitted(Map<String, String> settings) {
        String level = settings.get(ISOLATION);
        return level == null
                ? Boolean.parseBoolean(settings.get(Settings.WORKER_READS_COMMITTED))
                : level.strip().equals("read_committed");
    }

    static boolean hasDeadLetterTopic(Map<String, String> settings) {
        return !settings.getOrDefault(DEAD_LETTERS, "").isBlank();
    }

    @Override
    public void stop() {}
}
