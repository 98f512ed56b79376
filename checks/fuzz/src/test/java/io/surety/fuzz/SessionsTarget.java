package io.surety.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.MqttSessions.Answer;
import io.surety.api.MqttSessions.Bind;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Close;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Open;
import io.surety.api.MqttSessions.Packet;
import io.surety.api.MqttSessions.Release;
import io.surety.api.MqttSessions.Setbacks;
import io.surety.api.MqttSessions.TakeTime;
import io.surety.api.MqttSessions.Touch;
import io.surety.api.MqttSessions.Wish;
import io.surety.cluster.sessions.SessionMachine;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.BitSet;
import java.util.List;

/** The commands and snapshots of MQTT sessions. Whatever state they lead to, a copy from its snapshot must act the same. */
final class SessionsTarget {
    private static final long NOW_MS = Specimen.START_SECOND * 1000;

    private SessionsTarget() {}

    static Target create() {
        List<byte[]> commands = List.of(visit(1), visit(2));
        SessionMachine used = new SessionMachine(1, 3);
        used.apply(1, commands.getFirst());
        byte[] snapshot = used.snapshot().join();
        return new Decoders(MalformedBytesException.class)
                .add(commands, command -> goOn(snapshot, command))
                .add(List.of(snapshot), damaged -> goOn(damaged, commands.getLast()));
    }

    private static void goOn(byte[] snapshot, byte[] command) {
        SessionMachine machine = new SessionMachine(1, 3);
        machine.restore(snapshot);
        machine.apply(2, command);
        SessionMachine copy = new SessionMachine(1, 3);
        copy.restore(machine.snapshot().join());
        assertThat(copy.bytes()).isEqualTo(machine.bytes());
        assertThat(copy.apply(3, visit(3))).isEqualTo(machine.apply(3, visit(3)));
        assertThat(copy.snapshot().join()).isEqualTo(machine.snapshot().join());
    }

    private static byte[] visit(int turn) {
        Connection connection = new Connection(9, turn, 60_000);
        Wish wish = new Wish(7, BitSet.valueOf(new long[] {0b101}), List.of(3, -4), NOW_MS);
        Packet packet = new Packet(1, 1, 42, turn > 1);
        return SessionMachine.command(
                NOW_MS + 12_000L * turn,
                1 << 20,
                List.of(
                        new Setbacks(turn, turn / 2, turn / 3),
                        new Open(connection, true),
                        new TakeTime(wish),
                        new InSession(new Caller(connection, turn, 1), new Bind(packet, wish, false)),
                        new InSession(
                                new Caller(connection, turn, 2),
                                new Bind(new Packet(turn + 1, 2, 43, false), wish, true)),
                        new InSession(new Caller(connection, turn, 3), new Answer(packet, true, true)),
                        new InSession(new Caller(connection, turn, 4), new Release(3, 2)),
                        new InSession(new Caller(connection, turn, 5), new Touch(2)),
                        new InSession(new Caller(connection, turn, 6), new Close(1))));
    }
}
