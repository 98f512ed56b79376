package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.Spills;

/** The start of a partition's snapshot, by which a replica tells whether it can take the rest. */
record SnapshotHead(int version, long neededBytes, long closedThrough, Spills.Range spills) {
    static SnapshotHead read(ByteReader in) {
        int version = Formats.readVersion(in, "a partition's snapshot");
        return new SnapshotHead(
                version,
                version < Formats.SIZED_SNAPSHOTS ? 0 : in.getVarint(),
                in.getSigned(),
                version < Formats.SPILLS ? Spills.Range.NONE : Spills.Range.read(in));
    }

    ByteWriter write(ByteWriter out) {
        return spills.write(out.putByte(version).putVarint(neededBytes).putSigned(closedThrough));
    }
}
