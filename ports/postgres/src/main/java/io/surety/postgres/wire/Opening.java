package io.surety.postgres.wire;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** A message that may come before a login. These have no type byte. */
public sealed interface Opening {
    int MAX_BYTES = 10_000;
    int MAJOR_VERSION = 3;
    int CANCEL = 80_877_102;
    int TLS = 80_877_103;
    int GSS = 80_877_104;

    /** Asks for TLS, or else for GSSAPI. */
    record Encrypt(boolean tls) implements Opening {}

    /** Asks to end another connection's query. */
    record Cancel(long key) implements Opening {}

    /** Asks for a session. */
    record Startup(int minorVersion, Map<String, String> parameters) implements Opening {}

    static Opening read(DataInputStream in) throws IOException {
        return of(Incoming.read(in, MAX_BYTES));
    }

    static Opening of(Incoming body) {
        int code = body.int32();
        if (code == TLS || code == GSS) {
            return new Encrypt(code == TLS);
        } else if (code == CANCEL) {
            return new Cancel(body.int64());
        } else if (code >> 16 != MAJOR_VERSION) {
            throw SqlState.NOT_SUPPORTED.because("this port speaks version 3 of PostgreSQL's protocol");
        }
        Map<String, String> parameters = new TreeMap<>();
        for (String name = body.text(); !name.isEmpty(); name = body.text()) {
            parameters.put(name, body.text());
        }
        return new Startup(code & 0xffff, parameters);
    }
}
