package io.surety.cluster.sessions;

import static io.surety.api.StreamsView.UNKNOWN_CLOCK;

import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.Action;
import io.surety.api.MqttSessions.Adopt;
import io.surety.api.MqttSessions.Answer;
import io.surety.api.MqttSessions.Bind;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Close;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Export;
import io.surety.api.MqttSessions.Exported;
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
import io.surety.api.MqttSessions.Touch;
import io.surety.api.MqttSessions.Wish;
import io.surety.consensus.ReplicatedMachine;
import io.surety.mesh.Codec;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One group's sessions as replicated state. A command is a batch of steps, with its leader's clock and limit. */
public final class SessionMachine implements ReplicatedMachine<List<Reply>> {
    /** While there are sessions, the leader commits something this often. */
    static final long SWEEP_PERIOD_MS = 20_000;

    private final Stamps stamps;
    private final SessionTable sessions = new SessionTable();
    private long clockMs;

    /** For how long the group has run. Neither a stop of the cluster nor a jump of its clock ends a session. */
    private long ageMs;

    private long sweptAtMs;
    private long lastTurn;
    private Trust trust = new Trust();
    private long bytes;

    /** Of the command that is being applied, or else the last. */
    private Format rules = Format.CURRENT;

    public SessionMachine(int group, int groups) {
        stamps = new Stamps(group, groups);
    }

    public static byte[] command(long clusterTimeMs, long maxBytes, List<Step> steps) {
        ByteWriter out = new ByteWriter()
                .putByte(Format.CURRENT.version)
                .putSigned(clusterTimeMs)
                .putVarint(maxBytes);
        SessionCalls.STEPS.write(out, steps);
        return out.finish();
    }

    /** About how much heap the sessions take. */
    public long bytes() {
        return bytes;
    }

    @Override
    public List<Reply> apply(long index, byte[] command) {
        ByteReader in = new ByteReader(command);
        Format earlierRules = rules;
        rules = Format.read(in);
        long nowMs = in.getSigned();
        long maxBytes = in.getVarint();
        if (rules == Format.BY_TOKEN && trust.noteReturn(in.getSigned(), lastTurn)) {
            sessions.all().forEach(session -> session.dropIf(_ -> true));
            weigh();
        } else if (rules == Format.CURRENT && earlierRules != rules) {
            trust.doubtThrough(lastTurn);
            if (SessionsByToken.merge(sessions, ageMs)) {
                trust.noteLoss(ageMs);
            }
            weigh();
        }
        List<Step> steps = SessionCalls.steps(rules).read(in);
        ageMs += Math.clamp(nowMs - clockMs, 0, 2 * SWEEP_PERIOD_MS);
        clockMs = nowMs;
        if (ageMs - sweptAtMs >= SWEEP_PERIOD_MS) {
            sweptAtMs = ageMs;
            sessions.all().removeIf(session -> session.expire(ageMs));
            weigh();
        }
        List<Reply> replies = new ArrayList<>(steps.size());
        for (Step step : steps) {
            replies.add(
                    switch (step) {
                        case Open open -> openAll(open, maxBytes);
                        case Setbacks setbacks -> {
                            trust.note(setbacks, lastTurn, ageMs);
                            yield Status.DONE;
                        }
                        case Finding finding -> charging(finding.connection(), () -> learn(finding));
                        case Export(long client) -> export(client);
                        case Adopt adopt -> charging(adopt.next().connection(), () -> adopt(adopt));
                        case InSession(Caller caller, Action action) ->
                            charging(caller.connection(), () -> act(caller, action, maxBytes));
                        case TakeTime(Wish wish) -> {
                            Stamp stamp = stamp(wish, wish.rows());
                            yield stamp == null ? Status.NO_TIME_FREE : new Stamped(List.of(stamp), false);
                        }
                    });
        }
        return replies;
    }

    private Reply charging(Connection connection, Supplier<Reply> change) {
        long before = bytesOf(connection);
        Reply reply = change.get();
        bytes += bytesOf(connection) - before;
        return reply;
    }

    private long bytesOf(Connection connection) {
        Session session = sessions.of(connection);
        return session == null ? 0 : session.bytes();
    }

    private Reply openAll(Open open, long maxBytes) {
        Connection next = open.connection();
        if (rules != Format.CURRENT) {
            bytes += SessionsByToken.changeToken(sessions, open, hasRoomFor(next, maxBytes), ageMs);
        } else if (next.token() != 0 && !endPersistent(open, maxBytes)) {
            return Status.SUPERSEDED;
        }
        return charging(next, () -> open(open, maxBytes));
    }

    /** For a connection that wants none. If it resumes that session, it goes on with a copy. False if it comes too late. */
    private boolean endPersistent(Open open, long maxBytes) {
        Connection next = open.connection();
        Session persistent = sessions.of(next.withNoToken());
        Session heir =
                persistent != null && open.mayResume() && persistent.isResumable(ageMs) ? persistent.copy() : null;
        Open ending = new Open(next.withNoToken(), false, open.earliestMs(), open.latestMs());
        if (Status.SUPERSEDED.equals(openAll(ending, maxBytes))) {
            return false;
        } else if (heir != null) {
            heir.renameFor(next);
            bytes += heir.bytes() - bytesOf(next);
            sessions.add(heir);
        }
        return true;
    }

    List<Inquests.Case> doubts() {
        List<Inquests.Case> cases = new ArrayList<>();
        sessions.all().forEach(session -> session.listDoubts(cases));
        return cases;
    }

    private Reply learn(Finding finding) {
        Session session = sessions.of(finding.connection());
        if (session != null) {
            session.learn(finding);
        }
        return Status.DONE;
    }

    private Reply export(long client) {
        Session session = sessions.of(new Connection(client, 0, 0));
        return session != null && session.isResumable(ageMs) ? new Exported(session.encode()) : Status.DONE;
    }

    private Reply adopt(Adopt adopt) {
        Connection next = adopt.next().connection();
        if (outlivedFence(adopt.next().earliestMs())) {
            return Status.SUPERSEDED;
        }
        Session moved = Session.fromAnotherGroup(adopt.session().encoded(), rules, ageMs);
        Session own = sessions.of(next);
        if (own == null) {
            moved.renameFor(next);
            sessions.add(moved);
        } else if (rules == Format.CURRENT && own.absorb(moved, ageMs)) {
            trust.noteLoss(ageMs);
        }
        return Status.DONE;
    }

    /** Most clients never need a time. They take no room, unless they may resume, and then only of the first half. */
    private Reply open(Open open, long maxBytes) {
        Connection connection = open.connection();
        Session session = sessions.of(connection);
        lastTurn++;
        if (session == null) {
            session = new Session(connection, lastTurn, ageMs);
            if (connection.expiryMs() > 0 && bytes < maxBytes / 2) {
                sessions.add(session);
            }
        } else if (!session.connection.equals(connection)) {
            if (yields(open, session)) {
                if (!open.mayResume()) {
                    session.cleanBefore(ageMs - (clockMs - open.earliestMs()));
                }
                return Status.SUPERSEDED;
            }
            session.passTo(connection, lastTurn, open.mayResume(), ageMs);
        }
        session.connectedByMs = open.latestMs();
        return new Opened(session.turn, session.resumed, session.subscriptions, session.packetIds(), ageMs);
    }

    /** Where each message is promised to count once, a doubt about their order is enough. The client connects again. */
    private boolean yields(Open open, Session session) {
        long cameMs = session.connection.expiryMs() > 0 ? open.earliestMs() : open.latestMs();
        boolean clockWentBack = session.connectedByMs > clockMs + MqttSessions.MAX_LEAD_MS;
        return cameMs != UNKNOWN_CLOCK && cameMs < session.connectedByMs && !clockWentBack;
    }

    /** Whether a later connection may have delivered the message, and been forgotten since. */
    private boolean outlivedFence(long earliestMs) {
        return earliestMs != UNKNOWN_CLOCK && earliestMs < clockMs - Session.FENCE_MS;
    }

    private boolean hasRoomFor(Connection connection, long maxBytes) {
        return bytes < maxBytes - maxBytes / reserveDivisor(connection);
    }

    /** Sessions that last a day leave room for those that end with their connections. */
    private int reserveDivisor(Connection connection) {
        if (rules == Format.FIRST) {
            return 4;
        }
        return connection.expiryMs() > 0 ? 10 : 20;
    }

    private Reply act(Caller caller, Action action, long maxBytes) {
        Connection connection = caller.connection();
        // A connection can outlive a group that lost all its disks.
        lastTurn = Math.max(lastTurn, caller.turn());
        Session session = sessions.of(connection);
        if (action instanceof Bind bind && outlivedFence(bind.packet().earliestMs())) {
            return Status.SUPERSEDED;
        } else if (session == null) {
            if (!(action instanceof Bind first)) {
                return Status.DONE;
            }
            if (!hasRoomFor(connection, maxBytes)) {
                // The rest is for the messages of those that have a session.
                return Status.FULL;
            }
            session = new Session(connection, caller.turn(), ageMs);
            session.connectedByMs = first.packet().earliestMs();
            sessions.add(session);
        } else if (caller.turn() > session.turn) {
            // It was opened while the client had no session.
            session.passTo(connection, caller.turn(), true, ageMs);
        }
        if (!(action instanceof Close)) {
            // A client may leave without waiting for its answers, and its messages are still saved.
            if ((session.closed && action instanceof Answer) || !session.belongsTo(caller)) {
                return action instanceof Bind bind && bind.renew()
                        ? renewLate(session, caller, bind)
                        : Status.SUPERSEDED;
            } else if (caller.sequence() <= session.sequence) {
                return Status.AGAIN;
            }
            session.use(caller.sequence(), ageMs);
        }
        switch (action) {
            case Bind bind -> {
                return bind(session, bind, maxBytes);
            }
            case Refuse refuse -> session.refuse(refuse.packet());
            case Answer answer -> session.answer(answer);
            case Release release -> {
                Binding released = session.release(release);
                if (released != null && rules != Format.CURRENT) {
                    SessionsByToken.releaseTwins(sessions, session, release.packetId(), released);
                }
            }
            case Close close -> {
                session.close(connection.nonce(), close.answeredThroughNumber(), ageMs);
                if (close.expiryMs() != Close.SAME_EXPIRY) {
                    session.changeExpiry(connection.nonce(), close.expiryMs());
                }
            }
            case Touch touch -> session.subscriptions = touch.subscriptions();
        }
        return Status.DONE;
    }

    private Reply bind(Session session, Bind bind, long maxBytes) {
        Packet packet = bind.packet();
        Binding earlier = session.get(packet.id());
        // A client that does not wait for its answers has used the id again, and can only resend the later message.
        boolean overtaken =
                earlier != null && earlier.nonce == session.connection.nonce() && earlier.number > packet.number();
        Session.Match match =
                earlier == null || overtaken ? Session.Match.NEW : session.match(earlier, packet, ageMs, rules);
        if (match == Session.Match.NOT_KNOWN_YET) {
            return Status.AGAIN;
        } else if (earlier == null
                && (bytes >= maxBytes || session.bytes() >= maxBytes / 4)
                && !session.waitsFor(packet)) {
            return Status.FULL;
        }
        Binding binding = bindingFor(packet, session, match == Session.Match.SAME ? earlier : null);
        Reply reply = giveTimes(session, bind, binding, overtaken);
        return binding.guess == Guess.NONE || Status.NO_TIME_FREE.equals(reply)
                ? reply
                : new Guessed(binding.guess, reply);
    }

    private Binding bindingFor(Packet packet, Session session, @Nullable Binding matched) {
        if (matched == null) {
            return trust.forNoMatch(packet, ageMs);
        }
        return rules != Format.CURRENT || matched.isCarriedBy(session.connection, packet)
                ? matched
                : trust.forMatch(matched);
    }

    private Reply giveTimes(Session session, Bind bind, Binding binding, boolean overtaken) {
        Packet packet = bind.packet();
        if (binding.settled) {
            session.bind(packet, binding, null, ageMs);
            return binding.keptFor.isEmpty() ? Status.SETTLED : new MqttSessions.Kept(binding.keptFor);
        }
        Wish wish = bind.wish();
        BitSet timeless = (BitSet) wish.rows().clone();
        if (!bind.renew()) {
            binding.stampsIn(wish.streamId()).forEach(stamp -> timeless.andNot(stamp.rows()));
        }
        Stamp added = timeless.isEmpty() ? null : stamp(wish, timeless);
        if (added == null && !timeless.isEmpty()) {
            return Status.NO_TIME_FREE;
        } else if (overtaken && added != null) {
            return new Stamped(List.of(added), false);
        }
        boolean inherited = !timeless.equals(wish.rows());
        // The readings are those of all the wished rows.
        session.bind(
                packet,
                binding,
                added == null ? null : new Doubt(added, inherited ? new byte[0] : bind.readings()),
                ageMs);
        return new Stamped(
                binding.stampsIn(wish.streamId()), inherited, !inherited || binding.wasReadAs(bind), binding.refused);
    }

    /** Only the first attempt can tell that another reading has a row's time. A resend would take that one for its own. */
    private Reply renewLate(Session session, Caller caller, Bind bind) {
        Stamp added = session.isLeftTo(caller, bind.packet())
                ? stamp(bind.wish(), bind.wish().rows())
                : null;
        if (added == null) {
            return Status.SUPERSEDED;
        }
        session.renew(caller, bind.packet(), new Doubt(added, bind.readings()));
        return new Stamped(List.of(added), false);
    }

    private @Nullable Stamp stamp(Wish wish, BitSet rows) {
        OptionalLong timeMs = stamps.take(wish.keys(), wish.wantedMs(), wish.latestMs(), clockMs, rules);
        return timeMs.isPresent() ? new Stamp(wish.streamId(), rows, timeMs.getAsLong()) : null;
    }

    private void weigh() {
        bytes = sessions.all().stream().mapToLong(Session::bytes).sum();
    }

    @Override
    public CompletableFuture<byte[]> snapshot() {
        ByteWriter out = new ByteWriter().putByte(Format.CURRENT.version);
        out.putSigned(clockMs).putSigned(ageMs).putSigned(sweptAtMs).putVarint(lastTurn);
        trust.write(out.putByte(rules.version));
        stamps.write(out);
        sessions(Format.CURRENT).write(out, List.copyOf(sessions.all()));
        return CompletableFuture.completedFuture(out.finish());
    }

    @Override
    public void restore(byte[] snapshot) {
        ByteReader in = new ByteReader(snapshot);
        Format format = Format.read(in);
        clockMs = in.getSigned();
        ageMs = in.getSigned();
        sweptAtMs = in.getSigned();
        lastTurn = in.getVarint();
        rules = format == Format.CURRENT ? Format.read(in) : format;
        trust = Trust.read(in, format);
        stamps.read(in);
        sessions.all().clear();
        sessions(format).read(in).forEach(sessions::add);
        weigh();
    }

    private static Codec<List<Session>> sessions(Format format) {
        return new Codec<Session>((out, session) -> session.write(out), in -> Session.read(in, format)).list();
    }
}
