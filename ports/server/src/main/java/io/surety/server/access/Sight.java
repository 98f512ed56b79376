package io.surety.server.access;

import io.surety.api.Achieved;
import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.ClusterStatus.NextRevision;
import io.surety.api.ClusterStatus.StreamStatus;
import io.surety.api.ClusterStatus.TaskStatus;
import io.surety.api.RecordReport;
import io.surety.api.StreamsView;
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ExpiredTicket;
import io.surety.protocol.FailedSlide;
import io.surety.protocol.Sighting;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a scope may see of the cluster's documents. Each is built field by field, so a new field must be decided on here.
 * Free text may name anything: it is left out if it names what the scope does not, and always for one key.
 */
final class Sight {
    static final String NOT_SHOWN = "something that this token may not see";

    /** Their details speak only of the request and of what it names. */
    private static final Set<ErrorCode> OF_THE_REQUEST = EnumSet.of(
            ErrorCode.BAD_REQUEST,
            ErrorCode.UNAUTHORIZED,
            ErrorCode.FORBIDDEN,
            ErrorCode.NOT_FOUND,
            ErrorCode.GONE,
            ErrorCode.STALE_IDS,
            ErrorCode.MISDIRECTED);

    private static final Pattern BETWEEN_NAMES = Pattern.compile("[^\\w$-]+");

    private final TokenScope scope;
    private final Tokens.Known known;
    private final boolean everyKey;
    private final Set<String> hidden;

    Sight(TokenScope scope, Tokens.Known known) {
        this.scope = scope;
        this.known = known;
        everyKey = scope.key() == null;
        hidden = known.names().stream().filter(name -> !scope.names(name)).collect(Collectors.toSet());
    }

    private boolean seesStream(String name) {
        return scope.names(name) && scope.hasKeyOf(name);
    }

    private boolean seesTask(String name) {
        return scope.applies(name)
                || (scope.reads(name)
                        && (everyKey || known.idIfByOwnKey(name, scope).isPresent()));
    }

    /** Causes quote values. */
    private boolean seesDataOf(String name) {
        return everyKey && scope.reads(name);
    }

    private boolean namesNothingHidden(String text) {
        return BETWEEN_NAMES.splitAsStream(text).noneMatch(hidden::contains);
    }

    private String text(String text) {
        return text.isEmpty() || (everyKey && namesNothingHidden(text)) ? text : OneKey.kindOf(text);
    }

    private @Nullable String cause(String of, @Nullable String text) {
        if (text == null || text.isEmpty()) {
            return text;
        }
        return seesDataOf(of) ? text(text) : OneKey.kindOf(text);
    }

    SuretyException of(SuretyException failure) {
        OptionalLong failedAt = FailedSlide.windowEndOf(failure);
        if (failedAt.isPresent() && !(everyKey && namesNothingHidden(failure.detail()))) {
            // A subscriber needs the slide, to go on after it.
            return FailedSlide.at(failedAt.getAsLong(), "the cause is " + NOT_SHOWN);
        }
        boolean plain = (everyKey || failure.code() == ErrorCode.CONFLICT) && namesNothingHidden(failure.detail());
        return plain || OF_THE_REQUEST.contains(failure.code()) || ExpiredTicket.caused(failure)
                ? failure
                : new SuretyException(
                        failure.code(),
                        (failure.code().retryable()
                                        ? "try again"
                                        : failure.code().wireName().replace('_', ' ')) + ": the cause is " + NOT_SHOWN);
    }

    /** A query or a mapping may have other keys in its text. */
    Manifest of(Manifest whole) {
        return new Manifest(
                whole.streams().stream()
                        .filter(stream -> seesStream(stream.name()))
                        .map(stream -> everyKey ? stream : stream.withoutMappings())
                        .toList(),
                whole.tasks().stream()
                        .filter(task -> seesTask(task.name()))
                        .map(task -> everyKey ? task : task.withoutSql())
                        .toList());
    }

    Applied of(Applied applied) {
        return new Applied(
                named(applied.streams()),
                named(applied.tasks()),
                List.of(),
                applied.givesUp().stream().map(this::text).toList());
    }

    private List<Applied.Change> named(List<Applied.Change> changes) {
        return changes.stream().filter(change -> scope.names(change.name())).toList();
    }

    /** Clients find the nodes here. */
    ClusterStatus of(ClusterStatus status) {
        return new ClusterStatus(
                status.node(),
                status.serving(),
                status.healthy(),
                status.reasons().stream().map(this::text).distinct().toList(),
                status.cluster(),
                status.singleMachine(),
                status.survive(),
                status.computing(),
                status.rebuildAfterSeconds(),
                status.canLose(),
                status.controller(),
                status.nodes(),
                status.streams().stream()
                        .filter(stream -> seesStream(stream.name()))
                        .map(this::of)
                        .toList(),
                status.tasks().stream()
                        .filter(task -> seesTask(task.name()))
                        .map(this::of)
                        .toList(),
                List.of(),
                List.of(),
                List.of(),
                status.diskFreeBytes());
    }

    private StreamStatus of(StreamStatus stream) {
        return new StreamStatus(
                stream.name(),
                stream.clock(),
                stream.now(),
                everyKey ? stream.refused() : null,
                everyKey ? stream.held() : null,
                everyKey ? stream.senders() : null,
                stream.inDoubt(),
                stream.partitions(),
                seesDataOf(stream.name()) ? stream.valueRanges() : List.of());
    }

    private TaskStatus of(TaskStatus task) {
        String name = task.name();
        Achieved recent = task.recent();
        NextRevision next = task.nextRevision();
        return new TaskStatus(
                name,
                task.state(),
                cause(name, task.cause()),
                task.first(),
                task.newest(),
                task.lagSeconds(),
                cause(name, task.waitingFor()),
                recent == null ? null : recent.withCause(Objects.requireNonNull(cause(name, recent.cause()))),
                task.results(),
                task.id(),
                task.inputs().stream()
                        .filter(input -> input.task() == null ? seesStream(input.name()) : seesTask(input.name()))
                        .map(this::of)
                        .toList(),
                task.revision(),
                next == null
                        ? null
                        : new NextRevision(
                                next.revision(),
                                next.state(),
                                cause(name, next.cause()),
                                next.from(),
                                next.notBefore(),
                                next.lagSeconds(),
                                cause(name, next.waitingFor())));
    }

    /** The steps in between are left out, so the tree is flat. */
    private ClusterStatus.Input of(ClusterStatus.Input input) {
        TaskStatus task = input.task();
        return new ClusterStatus.Input(
                1, input.kind(), input.name(), input.lagSeconds(), task == null ? null : of(task));
    }

    /** A deleted task's key is not known. */
    RecordReport of(RecordReport record) {
        return new RecordReport(
                record.fromMs(),
                record.untilMs(),
                record.tasks().stream()
                        .filter(tally -> seesTask(tally.name()) && (everyKey || !tally.deleted()))
                        .map(this::of)
                        .toList(),
                record.streams().stream()
                        .filter(tally -> everyKey && scope.names(tally.name()))
                        .map(this::of)
                        .toList(),
                List.of());
    }

    private RecordReport.Tally of(RecordReport.Tally tally) {
        return new RecordReport.Tally(
                tally.name(),
                tally.id(),
                tally.deleted(),
                tally.unit(),
                tally.counts(),
                tally.periods(),
                tally.incidents().stream()
                        .map(incident -> new RecordReport.Incident(
                                incident.fromMs(),
                                incident.untilMs(),
                                incident.what(),
                                incident.count(),
                                Objects.requireNonNull(cause(tally.name(), incident.cause()))))
                        .toList());
    }

    /** The clocks are for a sender to carry. */
    static StreamsView of(TokenScope scope, StreamsView whole) {
        return new StreamsView() {
            @Override
            public long version() {
                return whole.version();
            }

            @Override
            public List<Stream> streams() {
                return whole.streams().stream()
                        .filter(stream -> scope.sends(stream.name()))
                        .toList();
            }

            @Override
            public long clockMs(long streamId) {
                return whole.clockMs(streamId);
            }

            @Override
            public Sighting sighting(long streamId) {
                return whole.sighting(streamId);
            }

            @Override
            public long clockBeforePauseMs(long streamId) {
                return whole.clockBeforePauseMs(streamId);
            }
        };
    }
}
