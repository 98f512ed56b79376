package io.surety.kafka;

import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.client.Results;
import io.surety.text.TextReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** The connectors' own settings. */
final class Settings {
    static final String VERSION =
            Objects.requireNonNullElse(Settings.class.getPackage().getImplementationVersion(), "unknown");

    /** A connector waits out an outage of any length, since nothing restarts a failed task. */
    static final Duration NEVER = Duration.ofDays(36_500);

    static final String FROM = "surety.from";
    static final String ROWS = "surety.rows";
    static final String WORKER_READS_COMMITTED = "surety.worker.reads.committed";

    private static final String URLS = "surety.urls";
    private static final String AUTHORITY_FILE = "surety.ca.file";
    private static final String TOKEN_FILE = "surety.token.file";
    private static final String STREAM = "surety.stream";
    private static final String SENDER = "surety.sender";
    private static final String FORMAT = "surety.format";
    private static final String TASK = "surety.task";
    private static final String TOPIC = "topic";
    private static final String RECORDS = "surety.records";
    private static final String RECORD_BYTES = "surety.record.bytes";

    private final AbstractConfig values;
    private final Stages stages;

    Settings(ConfigDef definition, Map<String, String> given) {
        values = new AbstractConfig(definition, given, false);
        stages = Stages.of(given);
    }

    static ConfigDef ofSink() {
        return name(common(), STREAM, "The stream to feed.")
                .define(
                        FORMAT,
                        ConfigDef.Type.STRING,
                        "json",
                        ConfigDef.ValidString.in("json", "csv"),
                        Importance.MEDIUM,
                        "The form of values that are bytes or strings.")
                .define(
                        SENDER,
                        ConfigDef.Type.STRING,
                        null,
                        new ConfigDef.NonEmptyStringWithoutControlChars(),
                        Importance.MEDIUM,
                        "An id under which each Kafka partition declares its progress, so that an outage holds for it.")
                .define(
                        WORKER_READS_COMMITTED,
                        ConfigDef.Type.BOOLEAN,
                        false,
                        Importance.LOW,
                        "Whether the worker has consumer.isolation.level=read_committed, where it allows no override.");
    }

    static ConfigDef ofSource() {
        return name(name(common(), TASK, "The task whose results are written."), TOPIC, "The topic to write to.")
                .define(
                        FROM,
                        ConfigDef.Type.LONG,
                        null,
                        Importance.MEDIUM,
                        "The first window_end. By default, the newest.")
                .define(
                        RECORDS,
                        ConfigDef.Type.STRING,
                        "results",
                        ConfigDef.ValidString.in("results", "rows"),
                        Importance.MEDIUM,
                        "Whether a record is a result, keyed by the task, or a changed row, keyed by the row's key.")
                .define(
                        ROWS,
                        ConfigDef.Type.STRING,
                        "all",
                        ConfigDef.ValidString.in("all", "changes", "none"),
                        Importance.MEDIUM,
                        "Which of each result's rows are written.")
                .define(
                        RECORD_BYTES,
                        ConfigDef.Type.INT,
                        500_000,
                        ConfigDef.Range.atLeast(1),
                        Importance.LOW,
                        "A result is written in parts with at most this many bytes of rows.");
    }

    private static ConfigDef common() {
        return new ConfigDef()
                .define(URLS, ConfigDef.Type.LIST, Importance.HIGH, "Nodes' HTTP addresses.")
                .define(AUTHORITY_FILE, ConfigDef.Type.STRING, null, Importance.MEDIUM, "A secured cluster's ca.pem.")
                .define(TOKEN_FILE, ConfigDef.Type.STRING, null, Importance.MEDIUM, "One of its .token files.");
    }

    private static ConfigDef name(ConfigDef definition, String key, String meaning) {
        return definition.define(
                key,
                ConfigDef.Type.STRING,
                ConfigDef.NO_DEFAULT_VALUE,
                new ConfigDef.NonEmptyString(),
                Importance.HIGH,
                meaning);
    }

    /** Adds an objection to one of Connect's own settings. */
    static Config object(Config checked, String key, @Nullable String value, String objection) {
        List<ConfigValue> all = new ArrayList<>(checked.configValues());
        all.add(new ConfigValue(key, value, List.of(), List.of(objection)));
        return new Config(all);
    }

    ClusterApi cluster() {
        String authority = values.getString(AUTHORITY_FILE);
        String token = values.getString(TOKEN_FILE);
        if ((authority == null) != (token == null)) {
            throw new ConnectException("a secured cluster needs both " + AUTHORITY_FILE + " and " + TOKEN_FILE);
        }
        try {
            return new ClusterApi(
                    values.getList(URLS),
                    authority == null ? Credentials.NONE : Credentials.read(Path.of(authority), Path.of(token)));
        } catch (IOException e) {
            throw new ConnectException("cannot read " + AUTHORITY_FILE + " or " + TOKEN_FILE + ": " + e, e);
        }
    }

    String stream() {
        return values.getString(STREAM);
    }

    @Nullable
    String sender() {
        return values.getString(SENDER);
    }

    RecordText.Form form() {
        return new RecordText.Form(
                values.getString(FORMAT).equals("csv") ? TextReader.Format.CSV : TextReader.Format.NDJSON, stages);
    }

    String task() {
        return values.getString(TASK);
    }

    String topic() {
        return values.getString(TOPIC);
    }

    @Nullable
    Long from() {
        return values.getLong(FROM);
    }

    static boolean byRow(Map<String, String> given) {
        return Objects.requireNonNullElse(given.get(RECORDS), "").trim().equals("rows");
    }

    boolean byRow() {
        return values.getString(RECORDS).equals("rows");
    }

    Results.RowMode rows() {
        return byRow()
                ? Results.RowMode.CHANGES
                : Results.RowMode.valueOf(values.getString(ROWS).toUpperCase(Locale.ROOT));
    }

    int recordBytes() {
        return values.getInt(RECORD_BYTES);
    }
}
