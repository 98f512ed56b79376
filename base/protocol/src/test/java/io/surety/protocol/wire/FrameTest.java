package io.surety.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HoldUp;
import io.surety.protocol.Sighting;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("site", ColumnType.VARCHAR),
                    new Column("n", ColumnType.BIGINT),
                    new Column("load", ColumnType.decimal(9, 3))),
            0,
            List.of(1),
            2,
            1000,
            "Europe/Berlin",
            5000,
            10_000,
            600_000);
    private static final List<Message> MESSAGES = List.of(
            new Message.Ping(),
            new Message.Pong(),
            new Message.FindRoute("readings", true),
            new Message.Route(
                    StreamRoute.even(7, SCHEMA, List.of("a:1", "a:1"), List.of("a:1", "b:2")), new Sighting(-5, 1)),
            new Message.Ingest(7, 1, new byte[] {1, 2, 3}, new Sighting(Long.MIN_VALUE, 2), true),
            new Message.Waiting(7, 1, List.of(-3L, 1_800_000_000L), new HoldUp(9, -4)),
            new Message.Judged(
                    new Verdicts.Builder().add(2, Verdict.LATE, "closed").build(5)),
            new Message.Failure(ErrorCode.OVERLOADED, "full"));

    @Test
    void aSenderOfTheFirstVersionIsUnderstoodAndAnsweredInIt() {
        byte[] request = afterLength(new Message.FindRoute("readings", true));
        assertThat(request[0]).isEqualTo((byte) 2);
        request[0] = 1;
        assertThat(Frame.decode(request).message()).isEqualTo(new Message.FindRoute("readings", true));
        assertThat(afterLength(new Message.Pong())[0]).isEqualTo((byte) 1);
    }

    private static byte[] afterLength(Message message) {
        byte[] bytes = new Frame(300, message).encode();
        return Arrays.copyOfRange(bytes, Frame.LENGTH_BYTES, bytes.length);
    }

    @Test
    void readsWhatItWrote() {
        for (Message message : MESSAGES) {
            assertThat(Frame.decode(afterLength(message)))
                    .usingRecursiveComparison()
                    .isEqualTo(new Frame(300, message));
        }
    }

    @Test
    void aSenderMayLeaveOutTheSighting() {
        assertThat(Frame.decode(new byte[] {1, 9, 5, 7, 1, 1, 42}).message())
                .usingRecursiveComparison()
                .isEqualTo(new Message.Ingest(7, 1, new byte[] {42}, Sighting.NONE, false));
        assertThat(Frame.decode(new byte[] {1, 9, 3, 1, 's'}).message()).isEqualTo(new Message.FindRoute("s", false));
    }

    @Test
    void damageIsReportedAsMalformedAndNothingElse() {
        Random random = new Random(1);
        for (int round = 0; round < 50_000; round++) {
            byte[] whole = afterLength(MESSAGES.get(round % MESSAGES.size()));
            whole[random.nextInt(whole.length)] = (byte) random.nextInt(256);
            byte[] bytes = random.nextBoolean() ? whole : Arrays.copyOf(whole, random.nextInt(whole.length));
            Throwable thrown = catchThrowable(() -> Frame.decode(bytes));
            if (thrown != null) {
                assertThat(thrown).as("round %d", round).isInstanceOf(MalformedBytesException.class);
            }
        }
    }
}
