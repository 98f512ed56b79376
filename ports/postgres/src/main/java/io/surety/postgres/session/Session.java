package io.surety.postgres.session;

import io.surety.postgres.engine.SqlText;
import io.surety.postgres.wire.Outgoing;
import io.surety.postgres.wire.Request;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Semaphore;

/** One client's conversation, by the simple and the extended protocol. */
final class Session implements AutoCloseable {
    private final Queries queries;
    private final Settings settings;
    private final Commands commands;
    private final OutputStream out;
    private final Named<Prepared> statements;
    private final Named<Portal> portals;
    private final Map<String, String> reported = new HashMap<>();
    /** After an error in the extended protocol, until the next Sync. */
    private boolean skipping;

    Session(Queries queries, Settings settings, Semaphore bytes, OutputStream out) {
        this.queries = queries;
        this.settings = settings;
        this.out = out;
        commands = new Commands(settings);
        statements = new Named<>(bytes, SqlState.NO_STATEMENT, "prepared statement");
        portals = new Named<>(bytes, SqlState.NO_PORTAL, "portal");
    }

    void run(DataInputStream in) throws IOException {
        ready();
        for (Request request = Request.read(in); request != Request.Signal.TERMINATE; request = Request.read(in)) {
            try {
                if (!skipping) {
                    handle(request);
                } else if (request != Request.Signal.SYNC) {
                    continue;
                }
            } catch (SqlFailure failure) {
                commands.noteFailure();
                portals.clear();
                skipping = true;
                out.write(failure.asError());
                out.flush();
            }
            if (request == Request.Signal.SYNC || request instanceof Request.Simple) {
                ready();
            }
        }
    }

    private void handle(Request request) throws IOException {
        switch (request) {
            case Request.Simple(String sql) -> simple(sql);
            case Request.Parse(String name, String sql, List<Integer> types) -> {
                SqlText text = commands.expand(SqlText.of(sql));
                statements.put(
                        name,
                        new Prepared(text, types),
                        text.bytes() + 24 * Math.max(types.size(), text.parameterCount()));
                send(new Outgoing('1'));
            }
            case Request.Bind bind -> {
                Portal portal = statements.get(bind.statement()).bind(bind, queries);
                portals.put(bind.portal(), portal, portal.text.bytes());
                send(new Outgoing('2'));
            }
            case Request.Describe(boolean portal, String name) -> {
                for (Outgoing message : portal
                        ? List.of(answered(name).describe())
                        : statements.get(name).describe(queries)) {
                    send(message);
                }
            }
            case Request.Execute(String name, int maxRows) -> execute(name, maxRows);
            case Request.Close(boolean portal, String name) -> {
                (portal ? portals : statements).remove(name);
                send(new Outgoing('3'));
            }
            case Request.Signal signal -> {
                if (signal == Request.Signal.FLUSH) {
                    out.flush();
                }
            }
        }
    }

    private void simple(String sql) throws IOException {
        List<SqlText> all = SqlText.split(sql);
        for (SqlText text : all.isEmpty() ? List.of(SqlText.of("")) : all) {
            portals.put("", new Portal(commands.expand(text), Request.Formats.TEXT, new Promise()), 0);
            Portal portal = answered("");
            if (Commands.isQuery(portal.text)) {
                send(portal.describe());
            }
            execute("", 0);
            portals.remove("");
        }
    }

    private Portal answered(String name) {
        Portal portal = portals.get(name);
        commands.requireUsable(portal.text);
        portal.answer(queries, settings.zone(), bytes -> portals.charge(name, bytes));
        return portal;
    }

    private void execute(String name, int maxRows) throws IOException {
        Portal portal = answered(name);
        SqlText text = portal.text;
        if (Commands.isQuery(text)) {
            send(portal.send(maxRows, out, bytes -> portals.refund(name, bytes)));
        } else {
            send(text.code().isEmpty() ? new Outgoing('I') : new Outgoing('C').text(command(text)));
        }
    }

    private String command(SqlText text) {
        String verb = Commands.verb(text);
        String name = Commands.object(text);
        Named<?> dropped = switch (verb) {
            case "deallocate", "discard" -> statements;
            case "close" -> portals;
            default -> null;
        };
        String tag = dropped == null || verb.equals("discard") ? commands.run(text) : verb.toUpperCase(Locale.ROOT);
        if (dropped != null && name.equals("all")) {
            dropped.clear();
            return tag + " ALL";
        } else if (dropped != null) {
            dropped.remove(name);
        }
        return tag;
    }

    private void ready() throws IOException {
        skipping = false;
        if (commands.status() == 'I') {
            portals.clear();
        }
        for (Map.Entry<String, String> setting : settings.all().entrySet()) {
            if (!setting.getValue().equals(reported.put(setting.getKey(), setting.getValue()))) {
                send(new Outgoing('S').text(setting.getKey()).text(setting.getValue()));
            }
        }
        send(new Outgoing('Z').int8(commands.status()));
        out.flush();
    }

    private void send(Outgoing message) throws IOException {
        out.write(message.toBytes());
    }

    @Override
    public void close() {
        statements.clear();
        portals.clear();
    }
}
