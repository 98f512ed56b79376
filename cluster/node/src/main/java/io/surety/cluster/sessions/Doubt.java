package io.surety.cluster.sessions;

import io.surety.api.MqttSessions.Stamp;
import io.surety.mesh.Codec;

/**
 * Rows that have been given a time, and that are not known to be saved.
 *
 * @param readings one for each of the stamp's rows, encoded with no times
 */
record Doubt(Stamp stamp, byte[] readings) {
    static final Codec<Doubt> CODEC = new Codec<>(
            (out, doubt) -> {
                SessionCalls.writeStamp(out, doubt.stamp);
                out.putBytes(doubt.readings);
            },
            in -> new Doubt(SessionCalls.readStamp(in, Format.CURRENT), in.getBytes()));
}
