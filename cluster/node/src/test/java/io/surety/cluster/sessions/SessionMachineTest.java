package io.surety.cluster.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.MqttSessions.Action;
import io.surety.api.MqttSessions.Answer;
import io.surety.api.MqttSessions.Bind;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Close;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Finding;
import io.surety.api.MqttSessions.Guess;
import io.surety.api.MqttSessions.Guessed;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Open;
import io.surety.api.MqttSessions.Opened;
import io.surety.api.MqttSessions.Packet;
import io.surety.api.MqttSessions.Refuse;
import io.surety.api.MqttSessions.Release;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Setbacks;
import io.surety.api.MqttSessions.Stamp;
import io.surety.api.MqttSessions.Stamped;
import io.surety.api.MqttSessions.Status;
import io.surety.api.MqttSessions.Step;
import io.surety.api.MqttSessions.TakeTime;
import io.surety.api.MqttSessions.Wish;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The machine is replaced by a copy from its snapshot after every step. */
class SessionMachineTest {
    private static final long HOUR_MS = 3_600_000;

    private SessionMachine machine = new SessionMachine(1, 3);
    private final List<Step> history = new ArrayList<>();
    private long nowMs = 900_000;
    private long maxBytes = 1 << 20;
    private long connections;

    /** Whether commands are written as 0.3.1 did. */
    private boolean byToken;

    private final class Link {
        final Connection connection;
        final Opened opened;
        long sequence;
        long number;
        Packet last = new Packet(0, 0, 0, false);

        Link(long client, long expiryMs) {
            this(client, expiryMs, 0);
        }

        Link(long client, long expiryMs, long token) {
            connection = new Connection(client, ++connections, expiryMs, token);
            opened = (Opened) take(new Open(connection, true));
        }

        Reply act(Action action) {
            return take(new InSession(new Caller(connection, opened.turn(), ++sequence), action));
        }

        Reply publish(int packetId, boolean repeated) {
            last = new Packet(packetId, ++number, 42, repeated);
            return act(new Bind(last, wish(0b11, nowMs), false));
        }
    }

    private static Wish wish(long rows, long wantedMs) {
        return new Wish(7, BitSet.valueOf(new long[] {rows}), List.of(5), wantedMs);
    }

    private Reply take(Step step) {
        history.add(step);
        Reply reply = machine.apply(0, command(List.of(step))).getFirst();
        SessionMachine copy = new SessionMachine(1, 3);
        copy.restore(machine.snapshot().join());
        assertThat(copy.bytes()).isEqualTo(machine.bytes());
        machine = copy;
        return reply;
    }

    private byte[] command(List<Step> steps) {
        if (!byToken) {
            return SessionMachine.command(nowMs, maxBytes, steps);
        }
        ByteWriter out = new ByteWriter().putByte(2).putSigned(nowMs).putVarint(maxBytes);
        SessionCalls.STEPS.write(out.putSigned(0), steps);
        return out.finish();
    }

    private void idle(long forMs) {
        for (long untilMs = nowMs + forMs; nowMs < untilMs; ) {
            nowMs += SessionMachine.SWEEP_PERIOD_MS;
            machine.apply(0, command(List.of()));
        }
    }

    private static List<Long> times(Reply reply) {
        return ((Stamped) reply).stamps().stream().map(Stamp::timeMs).toList();
    }

    /** Equal pulses with one packet id. Any step's reply may be lost, and any earlier step may be committed again. */
    @Test
    void eachMessageAtQos2GetsExactlyOneTimeOfItsOwn() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            machine = new SessionMachine(1, 3);
            history.clear();
            Set<Long> allTimes = new HashSet<>();
            Link link = new Link(1, HOUR_MS);
            for (int pulse = 1; pulse <= 10; pulse++) {
                for (int stage = 0; stage < 3; ) {
                    nowMs += random.nextInt(3);
                    while (random.nextInt(3) == 0) {
                        take(history.get(Math.max(0, history.size() - 1 - random.nextInt(12))));
                    }
                    Reply reply = switch (stage) {
                        case 0 -> link.publish(1, random.nextBoolean());
                        case 1 -> link.act(new Answer(link.last, true, true));
                        default -> link.act(new Release(1, link.number));
                    };
                    if (reply instanceof Stamped) {
                        allTimes.addAll(times(reply));
                    }
                    if (!Status.SUPERSEDED.equals(reply) && random.nextInt(3) > 0) {
                        stage++;
                        continue;
                    } else if (random.nextBoolean()) {
                        link.act(new Close(link.number - (stage == 0 ? 1 : 0)));
                    }
                    link = new Link(1, HOUR_MS);
                    assertThat(link.opened.resumed()).isTrue();
                    stage = stage == 2 ? 2 : 0;
                }
                assertThat(allTimes).as("seed %d", seed).hasSize(pulse);
            }
        }
    }

    @Test
    void aResendFindsEachRowsLastTime() {
        Link first = new Link(1, HOUR_MS);
        assertThat(times(first.publish(1, false))).containsExactly(900_001L);
        nowMs += 9_000;
        first.act(new Bind(first.last, wish(0b10, nowMs), true));
        assertThat(new Link(1, HOUR_MS).publish(1, true))
                .isEqualTo(new Stamped(
                        List.of(
                                new Stamp(7, wish(0b01, 0).rows(), 900_001),
                                new Stamp(7, wish(0b10, 0).rows(), 909_001)),
                        true));
    }

    @Test
    void aKeptMessageLearnsWhichRowsAreSavedAndTheOthersKeepTheirTime() {
        Link first = new Link(1, HOUR_MS);
        Packet packet = new Packet(1, 1, 42, false);
        first.act(new Bind(packet, wish(0b11, nowMs), false, new byte[] {1}));
        first.act(new Refuse(packet));
        BitSet saved = wish(0b01, 0).rows();
        BitSet missed = wish(0b10, 0).rows();
        for (Inquests.Case each : machine.doubts()) {
            take(new Finding(each.connection(), each.packetId(), each.doubt().stamp(), saved, missed));
        }
        idle(60_000);

        Stamped resent = (Stamped) new Link(1, HOUR_MS).publish(1, true);
        assertThat(resent.refused()).isTrue();
        assertThat(resent.stamps())
                .containsExactlyInAnyOrder(new Stamp(7, saved, 900_001, true), new Stamp(7, missed, 900_001));
        assertThat(machine.doubts()).isEmpty();
    }

    @Test
    void aMessageThatIsHeldUpPastACleanStartWithAnyTokenGetsNoTime() {
        Link first = new Link(1, HOUR_MS);
        take(new Open(new Connection(1, ++connections, 0, 2), false));
        assertThat(first.publish(1, false)).isEqualTo(Status.SUPERSEDED);
    }

    @Test
    void aConnectionThatWantsNoLastingSessionStillResumesOneAndEndsIt() {
        Link first = new Link(1, HOUR_MS);
        List<Long> given = times(first.publish(1, false));
        Link last = new Link(1, 0, 2);
        assertThat(last.opened.resumed()).isTrue();
        assertThat(first.publish(2, false)).isEqualTo(Status.SUPERSEDED);
        assertThat(new Link(1, 0, 3).opened.resumed()).isFalse();
        assertThat(times(last.publish(1, false))).isEqualTo(given);
        assertThat(new Link(1, HOUR_MS).opened.resumed()).isFalse();
    }

    @Test
    void aDoubtCoversEachSendOfAnEarlierConnectionsMessagesUntilTheirRelease() {
        Link first = new Link(1, HOUR_MS);
        List<Long> given = times(first.publish(1, false));
        take(new Setbacks(5, 0, 0));
        List<Long> heldUp = times(first.publish(2, false));
        for (int send = 0; send < 2; send++) {
            Link next = new Link(1, HOUR_MS);
            assertThat(guessed(Guess.RESEND, next.publish(1, false))).isEqualTo(given);
            assertThat(guessed(Guess.RESEND, next.act(new Bind(next.last, wish(0b11, nowMs), false))))
                    .isEqualTo(given);
            assertThat(guessed(Guess.RESEND, next.publish(2, true))).isEqualTo(heldUp);
        }
        Link last = new Link(1, HOUR_MS);
        last.act(new Release(1, 0));
        List<Long> own = times(last.publish(1, true));
        take(new Setbacks(4, 0, 0));
        take(new Setbacks(5, 0, 0));
        assertThat(times(new Link(1, HOUR_MS).publish(1, true))).isEqualTo(own).isNotEqualTo(given);
    }

    @Test
    void afterALossAFlaggedMessageIsKeptForAsLongAsASessionLasts() {
        take(new Setbacks(5, 5, 0));
        assertThat(new Link(1, HOUR_MS).publish(1, false)).isInstanceOf(Stamped.class);
        idle(23 * HOUR_MS);
        new Link(2, HOUR_MS);
        List<Long> given = guessed(Guess.NEW_MESSAGE, new Link(2, HOUR_MS).publish(1, true));
        assertThat(guessed(Guess.NEW_MESSAGE, new Link(2, HOUR_MS).publish(1, false)))
                .isEqualTo(given);
        idle(2 * HOUR_MS);
        assertThat(new Link(3, HOUR_MS).publish(1, true)).isInstanceOf(Stamped.class);
    }

    private static List<Long> guessed(Guess expected, Reply reply) {
        assertThat(((Guessed) reply).guess()).isEqualTo(expected);
        return times(((Guessed) reply).reply());
    }

    @Test
    void anOldLogReplaysWithASessionForEachTokenAndTheyAreThenMerged() {
        byToken = true;
        Link first = new Link(1, 20_000, 1);
        first.act(new Close(0));
        Link second = new Link(1, 20_000, 2);
        idle(40_000);
        List<Long> given = times(second.publish(1, false));
        Link back = new Link(1, 20_000, 1);
        assertThat(back.opened.resumed()).isTrue();
        assertThat(times(back.publish(1, false))).isEqualTo(given);
        assertThat(first.publish(2, false)).isEqualTo(Status.SUPERSEDED);
        List<Long> onlyInSecond = times(second.publish(2, false));

        byToken = false;
        Link merged = new Link(1, 20_000);
        assertThat(merged.opened.resumed()).isTrue();
        assertThat(guessed(Guess.RESEND, merged.publish(1, false))).isEqualTo(given);
        assertThat(guessed(Guess.RESEND, merged.publish(2, true))).isEqualTo(onlyInSecond);
        assertThat(merged.publish(3, true)).isInstanceOf(Stamped.class);
    }

    @Test
    void aMessageThatTheMergeDisplacesIsKeptIfItComesAgain() {
        byToken = true;
        Link first = new Link(1, HOUR_MS, 1);
        Link second = new Link(1, HOUR_MS, 2);
        first.publish(1, false);
        second.act(new Bind(new Packet(1, 1, 43, false), wish(1, nowMs), false));

        byToken = false;
        guessed(Guess.NEW_MESSAGE, new Link(1, HOUR_MS).publish(1, true));
    }

    @Test
    void aMessageThatItsResendOvertookIsNotSavedHoweverOldItsConnection() {
        Link first = new Link(1, 0);
        idle(HOUR_MS);
        Link second = new Link(1, 0);
        assertThat(second.publish(1, true)).isInstanceOf(Stamped.class);
        second.act(new Release(1, 1));
        assertThat(first.publish(1, false)).isEqualTo(Status.SUPERSEDED);
    }

    @Test
    void anAnswerThatComesAfterTheNextConnectionFreesNoId() {
        Link first = new Link(1, 0);
        List<Long> given = times(first.publish(1, false));
        Link second = new Link(1, 0);
        assertThat(first.act(new Answer(first.last, false, true))).isEqualTo(Status.SUPERSEDED);
        assertThat(times(second.publish(1, true))).isEqualTo(given);
    }

    @Test
    void aResendAtQos1WaitsToHearWhetherThePubackWasSent() {
        Link first = new Link(1, 0);
        for (int packetId = 1; packetId <= 2; packetId++) {
            first.publish(packetId, false);
            first.act(new Answer(first.last, false, true));
        }
        Link second = new Link(1, 0);
        assertThat(second.publish(1, true)).isEqualTo(Status.AGAIN);
        first.act(new Close(1));
        assertThat(times(second.publish(1, true))).containsExactly(900_007L);
        assertThat(second.publish(2, true)).isEqualTo(Status.SETTLED);
    }

    @Test
    void aLateCleanStartYieldsToALaterConnectionButWinsATie() {
        Open ending = new Open(new Connection(1, ++connections, 0), false, nowMs, nowMs);
        Link later = new Link(1, HOUR_MS);
        List<Long> given = times(later.publish(1, false));
        take(new Open(later.connection, true, nowMs + 1, nowMs + 1));
        assertThat(take(ending)).isEqualTo(Status.SUPERSEDED);

        take(new Open(later.connection, true, nowMs, nowMs));
        assertThat(take(ending)).isInstanceOf(Opened.class);
        assertThat(later.publish(2, false)).isEqualTo(Status.SUPERSEDED);
        assertThat(times(new Link(1, HOUR_MS).publish(1, true))).isEqualTo(given);
    }

    @Test
    void withNoWordItIsNew() {
        Link first = new Link(1, HOUR_MS);
        first.publish(1, false);
        first.act(new Answer(first.last, false, true));
        assertThat(new Link(1, HOUR_MS).publish(1, true)).isEqualTo(Status.AGAIN);
        nowMs += 6_000;
        assertThat(times(new Link(1, HOUR_MS).publish(1, true))).containsExactly(906_001L);
    }

    @Test
    void aFreshMessageWithNoAnswerOutlastsConnectionsThatWereGivenUp() {
        List<Long> given = times(new Link(1, 0).publish(1, false));
        nowMs += 2_000;
        assertThat(new Link(1, 0).opened.resumed()).isFalse();
        assertThat(times(new Link(1, 0).publish(1, true))).isEqualTo(given);
    }

    @Test
    void aKeysTimesRiseEvenIfTheNextNodesClockIsBehind() {
        assertThat(times(take(new TakeTime(wish(1, nowMs))))).containsExactly(900_001L);
        assertThat(times(take(new TakeTime(wish(1, nowMs - 300))))).containsExactly(900_004L);
    }

    @Test
    void aSessionExpiresWithTimeThatPassedAndNotWithAJumpOfTheClock() {
        Link first = new Link(1, HOUR_MS);
        first.publish(1, false);
        first.act(new Close(0));
        nowMs += 1000 * HOUR_MS;
        idle(HOUR_MS / 2);
        Link second = new Link(1, HOUR_MS);
        assertThat(second.opened.packetIds()).containsExactly(1);
        assertThat(second.opened.resumed()).isTrue();
        idle(2 * HOUR_MS);
        assertThat(machine.bytes()).isZero();
        assertThat(new Link(1, HOUR_MS).opened.resumed()).isFalse();
    }

    @Test
    void aFullGroupForgetsNothingAndNoClientFillsItAlone() {
        maxBytes = 20_000;
        Link greedy = new Link(0, HOUR_MS);
        List<Long> given = times(greedy.publish(1, false));
        for (int packetId = 2; packetId < 100; packetId++) {
            greedy.publish(packetId, false);
        }
        assertThat(new Link(1, HOUR_MS).publish(1, false)).isInstanceOf(Stamped.class);
        for (int client = 2; client < 100; client++) {
            new Link(client, HOUR_MS).publish(1, false);
        }
        assertThat(new Link(100, HOUR_MS).publish(1, false)).isEqualTo(Status.FULL);
        assertThat(machine.bytes()).isLessThan(maxBytes);
        assertThat(times(new Link(0, HOUR_MS).publish(1, true))).isEqualTo(given);
    }

    @Test
    void aFullGroupTakesAMessageWhoseAnswerOthersInItWaitFor() {
        Link link = new Link(0, HOUR_MS);
        maxBytes = 0;
        assertThat(link.publish(1, false)).isEqualTo(Status.FULL);
        Packet first = link.last;
        maxBytes = 1_000;
        assertThat(link.publish(2, false)).isInstanceOf(Stamped.class);
        assertThat(link.act(new Bind(first, wish(0b11, nowMs), false))).isInstanceOf(Stamped.class);
        assertThat(link.publish(3, false)).isEqualTo(Status.FULL);
    }

    @Test
    void aGroupHoldsAClientForEach250BytesAndThenStillServesCleanOnes() {
        maxBytes = 50_000;
        for (int client = 0; client < 300; client++) {
            Link link = new Link(client, HOUR_MS);
            assertThat(link.publish(1, false) instanceof Stamped || client >= 200)
                    .isTrue();
            link.act(new Release(1, 1));
        }
        assertThat(new Link(300, 0).publish(1, false)).isInstanceOf(Stamped.class);
    }

    /** That release dated packet 1 before a time that its key had had. Packet 2 is saved. */
    @Test
    void whatTheFirstFormatStoredKeepsItsTimes() {
        byte[] command = Base64.getMimeDecoder().decode("""
                AcDubYCAQAcAAQAAAAAAAABjAAAAAAAAAIDd2wEBAQ4BAwEEAAAAwO5tAQ4BAwIEAAAABQAAAMDubQIBAAAAAAAAAGMAAAAA
                AAAAgN3bAQEB/v//////////AQABASoAAAAAAAAAAA4BAwEFAAAAwO5tAAIBAAAAAAAAAGMAAAAAAAAAgN3bAQEC/v//////
                ////AQACAioAAAAAAAAAAA4BAwEFAAAAwO5tAAIBAAAAAAAAAGMAAAAAAAAAgN3bAQED/v//////////AQECAioAAAAAAAAA
                AAEBAgEAAAAAAAAAYwAAAAAAAACA3dsBAQT+//////////8BAwA=""");
        byte[] snapshot = Base64.getMimeDecoder().decode("""
                AcDubYDxBIDxBAH///////////8BA8LubQIEAAAABQAAAMjubQIEAAAABQAAAM7ubQEFAAAAAQEAAAAAAAAAYwAAAAAAAACA
                3dsBAYDxBAOA8QT///////////8BAAEAAgEqAAAAAAAAAGMAAAAAAAAAAQGA8QQAAAAAAAEOAQPC7m0CKgAAAAAAAABjAAAA
                AAAAAAICgPEEAAAAAQABDgEDzu5t""");
        for (Runnable load : List.<Runnable>of(() -> machine.apply(1, command), () -> machine.restore(snapshot))) {
            machine = new SessionMachine(1, 3);
            load.run();
            Link link = new Link(1, HOUR_MS);
            assertThat(link.opened.resumed()).isTrue();
            assertThat(guessed(Guess.RESEND, link.publish(1, true))).containsExactly(900_001L);
            assertThat(link.publish(2, true)).isEqualTo(new Guessed(Guess.RESEND, Status.SETTLED));
        }
    }
}
