package io.surety.kafka;

import io.surety.client.ClientOptions;
import io.surety.client.ClusterApi;
import io.surety.client.LeasedWriter;
import io.surety.client.Progress;
import io.surety.client.SuretyClient;
import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Sends records on without waiting for earlier ones' verdicts. Connect calls it from one thread. */
public final class SuretySinkTask extends SinkTask {
    /** Short, since Connect gives a task five seconds to stop. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final long REVISIT_MS = 100;

    private record Started(
            Settings settings,
            RecordText.Form form,
            ClusterApi cluster,
            Offsets offsets,
            Intake intake,
            Backlog backlog) {}

    private @Nullable Started started;
    private @Nullable SuretyClient client;
    private @Nullable LeasedWriter writer;
    private @Nullable Declarations declarations;

    @Override
    public String version() {
        return Settings.VERSION;
    }

    @Override
    public void start(Map<String, String> given) {
        ErrantRecordReporter reporter = context.errantRecordReporter();
        if (reporter == null) {
            throw new ConnectException("refused readings have nowhere to go: set " + SuretySinkConnector.DEAD_LETTERS);
        } else if (!SuretySinkConnector.readsCommitted(given)) {
            // Connect does not validate the settings that it has stored.
            throw new ConnectException(SuretySinkConnector.READ_COMMITTED_ONLY);
        }
        Settings settings = new Settings(Settings.ofSink(), Wrapping.install(given, context));
        Consumer<?, ?> consumer = consumerOf(context);
        Offsets offsets = new Offsets(consumer);
        LetterDates.renewIn(reporter, offsets.connectsLetters::add);
        started = new Started(
                settings,
                settings.form(),
                settings.cluster(),
                offsets,
                new Intake(context),
                new Backlog(
                        new DeadLetters(reporter, SuretySinkConnector.hasDeadLetterTopic(given)),
                        offsets,
                        context::requestCommit));
        declarations = declarationsOf(started, consumer);
        // So that the first put comes, and shows a wrong name or token, even if the topics are idle.
        context.timeout(REVISIT_MS);
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        Started task = Objects.requireNonNull(started);
        task.offsets().connectsLetters.throwAnyFailure();
        task.intake().add(records);
        // An idle topic would otherwise leave refusals and failures unseen until the next commit.
        if (!task.intake().isEmpty() || !task.backlog().isEmpty() || declarations != null) {
            context.timeout(REVISIT_MS);
        }
        try {
            deliver(task);
        } catch (RetriableException wait) {
            task.intake().pause(String.valueOf(wait.getMessage()));
            context.timeout(REVISIT_MS);
        }
    }

    private void deliver(Started task) {
        if (writer == null) {
            writer = connect(task);
        }
        if (!task.offsets().load()) {
            throw new RetriableException("waiting for Kafka to give the committed offsets");
        }
        boolean room = task.intake().isEmpty()
                ? task.backlog().shrinkTo(Long.MAX_VALUE, PATIENCE)
                : task.backlog().makeRoom(PATIENCE);
        task.backlog().throwAnyFailure();
        if (!room) {
            throw new RetriableException("waiting for earlier readings' verdicts, or for a manual clock to be set");
        }
        List<SinkRecord> records = task.intake().take();
        if (!records.isEmpty()) {
            task.backlog()
                    .add(new Delivery(
                            records, writer.writer().schema(), task.form(), task.offsets(), Sender.of(writer)));
        }
        if (declarations != null) {
            declarations.advance(
                    task.backlog(), () -> Objects.requireNonNull(client).schemaOf(task.settings().stream()));
        }
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> read) {
        Started task = Objects.requireNonNull(started);
        // Waiting lets a task that stops or loses partitions leave nothing to be read twice.
        task.backlog().shrinkTo(0, PATIENCE);
        return task.offsets().load() ? task.offsets().offer(read.keySet()) : Map.of();
    }

    @Override
    public void open(Collection<TopicPartition> partitions) {
        Objects.requireNonNull(started).intake().steer(partitions);
        if (declarations != null) {
            declarations.open(partitions);
        }
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        Started task = Objects.requireNonNull(started);
        task.intake().revoke(partitions);
        if (declarations != null) {
            declarations.revoke(partitions);
        }
        task.backlog().revoke(partitions, () -> Objects.requireNonNull(writer).abandonSends());
    }

    @Override
    public void stop() {
        if (declarations != null) {
            declarations.close();
        }
        disconnect();
    }

    private void disconnect() {
        if (client != null) {
            client.close();
        }
    }

    private static @Nullable Declarations declarationsOf(Started task, @Nullable Consumer<?, ?> consumer) {
        String id = task.settings().sender();
        if (id == null) {
            return null;
        }
        Brokers brokers = consumer == null
                ? null
                : Internals.orWarn("the sink cannot ask for its partitions", () -> Brokers.of(consumer));
        if (consumer == null || brokers == null) {
            throw new ConnectException(
                    "on this version of Connect the sink cannot tell its progress: leave surety.sender out");
        }
        return new Declarations(consumer, brokers, InstantSource.system(), partition -> {
            Progress progress =
                    Progress.enrolInBackground(task.cluster(), task.settings().stream(), id + ":" + partition);
            return new Declarations.Declarer(progress::judgedBefore, progress::isEnrolled, progress::close);
        });
    }

    /** Connect's API neither gives back an offset's metadata nor says when a commit is done. */
    private static @Nullable Consumer<?, ?> consumerOf(SinkTaskContext context) {
        return Internals.orWarn("a reading that is refused as future can still count after a crash", () ->
                (Consumer<?, ?>) Internals.fieldOf(context, "consumer"));
    }

    private LeasedWriter connect(Started task) {
        // One batch at a time for each partition, so that the earlier record wins an identity. The backlog bounds
        // memory.
        ClientOptions options = ClientOptions.DEFAULTS
                .withCredentials(task.cluster().credentials())
                .withBatchesInFlight(1)
                .withMaxPendingBytes(Long.MAX_VALUE)
                .withGiveUpAfter(Settings.NEVER);
        try {
            disconnect();
            client = SuretyClient.connect(ingestAddresses(task.cluster()), options);
            return client.leasedWriter(task.settings().stream());
        } catch (SuretyException e) {
            throw e.code().retryable()
                    ? new RetriableException("waiting for Surety: " + e.detail(), e)
                    : new ConnectException(e.detail(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException(e);
        }
    }

    /** Also of nodes that do not serve: one that is not ready for a restart may still save readings. */
    private static List<String> ingestAddresses(ClusterApi cluster) throws InterruptedException {
        return cluster.viewsUntilOneServes().stream()
                .map(view -> JsonMapper.shared()
                        .readTree(view.json())
                        .at("/node/ingest")
                        .asString())
                .toList();
    }
}
