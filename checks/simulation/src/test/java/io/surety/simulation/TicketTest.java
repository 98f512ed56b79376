package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Gateway;
import io.surety.api.Ticket;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call belongs to the streams and tasks that were there when it began, however late it or a copy of it arrives. */
class TicketTest {
    private static final String LOAD_FIRST = stream("load: BIGINT, volts: BIGINT", "max_rate: 100");
    private static final String VOLTS_FIRST = stream("volts: BIGINT, load: BIGINT", "max_rate: 100");
    private static final String MANUAL = stream("load: BIGINT", "clock: manual");
    private static final String EXACT = "quality: exact, ceiling: 4s";

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Gateway node = cluster.gateway(0);

    @Test
    void aLateCopyOfADeletionSparesALaterStream() {
        apply(LOAD_FIRST);
        Ticket answered = await(node.ticket());
        Ticket givenUp = await(node.ticket());
        await(cluster.gateway(1).deleteStream("s", answered));
        apply(LOAD_FIRST);

        await(node.deleteStream("s", answered));
        assertRefused(ErrorCode.NOT_FOUND, node.deleteStream("s", givenUp));

        assertThat(manifest().streams()).hasSize(1);
    }

    @Test
    void aLateCopyOfADeletionSparesALaterTask() {
        apply(LOAD_FIRST + task("t", EXACT));
        Ticket answered = await(node.ticket());
        Ticket givenUp = await(node.ticket());
        await(cluster.gateway(1).deleteTask("t", answered));
        apply(task("t", EXACT));

        await(node.deleteTask("t", answered));
        assertRefused(ErrorCode.NOT_FOUND, node.deleteTask("t", givenUp));

        assertThat(manifest().tasks()).hasSize(1);
    }

    @Test
    void aLateCopyOfAClockSparesALaterStream() {
        apply(MANUAL);
        Ticket ticket = await(node.ticket());
        await(node.advanceClock("s", 2_000_000, ticket));
        await(node.deleteStream("s"));
        apply(MANUAL);

        assertRefused(ErrorCode.NOT_FOUND, node.advanceClock("s", 2_000_000, ticket));

        await(node.advanceClock("s", 1_000_000));
    }

    @Test
    @ExpectedToFail(value = "a clock call leaves no receipt", withExceptions = AssertionError.class)
    void aRepeatedClockCallKeepsItsOutcomeOnceItsStreamIsDeleted() {
        apply(MANUAL);
        Ticket ticket = await(node.ticket());
        await(node.advanceClock("s", 2_000_000, ticket));
        await(node.deleteStream("s"));

        assertThatCode(() -> await(node.advanceClock("s", 2_000_000, ticket))).doesNotThrowAnyException();
    }

    @Test
    void aLateCopyOfAManifestUndoesNoLaterChange() {
        Ticket answered = await(node.ticket());
        Ticket givenUp = await(node.ticket());
        Manifest first = compile(LOAD_FIRST);
        await(node.apply(first, false, answered));
        await(node.deleteStream("s"));

        await(node.apply(first, false, answered));
        assertRefused(ErrorCode.STALE_TICKET, node.apply(first, false, givenUp));

        assertThat(manifest().streams()).isEmpty();
    }

    @Test
    void aLateCopyOfADrainDoesNotBeginItAgain() {
        SimulatedCluster four = new SimulatedCluster(1, 4);
        Gateway first = four.gateway(0);
        Ticket ticket = four.simulation().await(first.ticket());
        four.simulation().await(first.drainNode(four.id(3), true, ticket));
        four.simulation().await(first.drainNode(four.id(3), false));

        four.simulation().await(first.drainNode(four.id(3), true, ticket));

        assertThat(four.status(0).decisions())
                .filteredOn(decision -> decision.action().startsWith("began to drain"))
                .hasSize(1);
    }

    @Test
    void aPlanForAnEarlierStreamIsRefused() {
        apply(LOAD_FIRST);
        Ticket ticket = await(node.ticket());
        Manifest planned = compile(task("t", EXACT));
        await(node.deleteStream("s"));
        apply(VOLTS_FIRST);

        assertRefused(ErrorCode.STALE_TICKET, node.apply(planned, false, ticket));
    }

    @Test
    void anEarlyContractAndTheEndOfItsMaxRateCannotBothBeApplied() {
        apply(LOAD_FIRST);
        Ticket forTask = await(node.ticket());
        Ticket forStream = await(node.ticket());
        Manifest early = compile(task("t", "quality: {rank_error: 0.5}, ceiling: 1s"));
        Manifest unlimited = compile(stream("load: BIGINT, volts: BIGINT", "clock: wall"));

        await(node.apply(early, false, forTask));

        assertRefused(ErrorCode.STALE_TICKET, node.apply(unlimited, false, forStream));
    }

    @Test
    void manifestsThatOnlyShareAStreamDoNotHinderEachOther() {
        apply(LOAD_FIRST);
        Ticket ticket = await(node.ticket());
        Manifest one = compile(LOAD_FIRST + task("one", EXACT));
        apply(LOAD_FIRST + task("other", EXACT));

        await(node.apply(one, false, ticket));

        assertThat(manifest().tasks()).hasSize(2);
    }

    private static String stream(String values, String field) {
        return "streams: {s: {columns: {ts: TIMESTAMP, home: BIGINT, %s}, time: ts, key: [home], lateness: 3s, %s}}\n"
                .formatted(values, field);
    }

    private static String task(String name, String contract) {
        return """
                tasks:
                  %s:
                    sql: SELECT MEDIAN(load) AS m FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                    contract: {%s}
                """.formatted(name, contract);
    }

    private Manifest manifest() {
        return await(node.manifest());
    }

    private Manifest compile(String text) {
        return ManifestCompiler.compile(text, manifest());
    }

    private void apply(String text) {
        await(node.apply(compile(text), false));
    }

    private <T> T await(CompletableFuture<T> call) {
        return cluster.simulation().await(call);
    }

    private void assertRefused(ErrorCode code, CompletableFuture<?> call) {
        assertThatThrownBy(() -> await(call))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(code));
    }
}
