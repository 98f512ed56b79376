package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.engine.SqlText;
import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.Opening;
import io.surety.postgres.wire.Outgoing;
import io.surety.postgres.wire.PgType;
import io.surety.postgres.wire.Request;
import io.surety.postgres.wire.SqlFailure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** What a PostgreSQL client sends: its frames, its statements and its parameters. */
final class PostgresTarget implements Target {
    @Override
    public List<byte[]> samples() {
        return Stream.of(PgType.values())
                .flatMap(type -> {
                    byte[] value = new byte[type.bytes < 0 ? 8 : type.bytes];
                    byte[] array = ByteBuffer.allocate(24 + value.length)
                            .putInt(1)
                            .putLong(type.oid)
                            .putInt(1)
                            .putInt(1)
                            .putInt(value.length)
                            .array();
                    return Stream.of(
                            talk(type.oid, 1, value),
                            talk(type.arrayOid, 1, array),
                            talk(type.arrayOid, 0, "{1,NULL,\"it's \\\"\"}".getBytes(UTF_8)));
                })
                .toList();
    }

    private static byte[] talk(int type, int format, byte[] value) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        Stream.of(
                        new Outgoing(' ').int32(3 << 16).text("user").text("a").text(""),
                        new Outgoing('Q').text("set a = E'\\n'; /* /* */ */ select \"b\"\"\", $c$'$c$ -- d"),
                        new Outgoing('P')
                                .text("s")
                                .text("select $1, 'it''s'")
                                .int16(1)
                                .int32(type),
                        new Outgoing('B')
                                .text("")
                                .text("s")
                                .int16(1)
                                .int16(format)
                                .int16(1)
                                .value(value)
                                .int16(0),
                        new Outgoing('D').int8('P').text(""),
                        new Outgoing('E').text("").int32(0),
                        new Outgoing('S'))
                .forEach(message -> all.writeBytes(message.toBytes()));
        // The first message has no type.
        return Arrays.copyOfRange(all.toByteArray(), 1, all.size());
    }

    @Override
    public void take(byte[] input) {
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(input));
        try {
            var _ = Opening.read(in);
            int type = 0;
            while (in.available() > 0) {
                switch (Request.read(in)) {
                    case Request.Simple(String sql) ->
                        SqlText.split(sql).forEach(text -> text.bound(Collections.nCopies(text.parameterCount(), "1")));
                    case Request.Parse parse ->
                        type = parse.types().stream().findFirst().orElse(0);
                    case Request.Bind bind -> {
                        for (int index = 0; index < bind.values().size(); index++) {
                            requireConstant(Literals.of(
                                    type,
                                    bind.formats().isBinary(index),
                                    bind.values().get(index)));
                        }
                    }
                    default -> {}
                }
            }
        } catch (SqlFailure | IOException _) {
            // A refusal, or the input's end.
        }
    }

    /** Nothing in a parameter may become code. */
    private static void requireConstant(String sql) {
        assertThat(sql.replaceAll("'[^']*+'", "")).matches("(?:CAST|ARRAY|NULL| AS [A-Z]+|[-+\\d.eE,()\\[\\]])*+");
    }
}
