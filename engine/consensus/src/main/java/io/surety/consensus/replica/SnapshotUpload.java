package io.surety.consensus.replica;

import io.surety.consensus.model.Message.SnapshotPart;
import io.surety.consensus.model.Message.SnapshotReceipt;
import io.surety.consensus.model.Position;
import io.surety.protocol.bytes.ByteReader;
import java.util.Arrays;

/** Sends a snapshot to a follower, one part at a time. */
final class SnapshotUpload {
    private static final int PART_BYTES = 2 << 20;
    private static final int FIRST_RESEND_MS = 500;
    private static final int MAX_RESEND_MS = 8000;

    private final Seat seat;
    private final String follower;
    private final int term;
    private final byte[] snapshot;
    private final long index;
    private int offset;
    private long sentMs;
    private long resendMs = FIRST_RESEND_MS;

    SnapshotUpload(Seat seat, String follower, byte[] snapshot) {
        this.seat = seat;
        this.follower = follower;
        this.term = seat.core().term();
        this.snapshot = snapshot;
        this.index = Position.read(new ByteReader(snapshot)).index();
        sendPart();
    }

    long index() {
        return index;
    }

    /** Whether the follower has declined it, or lost what it had. The files that it stands on may be gone by now. */
    boolean isTurnedDown(SnapshotReceipt receipt) {
        return receipt.index() == index && receipt.receivedBytes() == 0;
    }

    /** Returns whether the follower has installed the snapshot. */
    boolean receive(SnapshotReceipt receipt) {
        if (receipt.index() != index || receipt.receivedBytes() == offset) {
            return false;
        }
        if (receipt.receivedBytes() >= snapshot.length) {
            return true;
        }
        offset = receipt.receivedBytes();
        resendMs = Math.max(FIRST_RESEND_MS, resendMs / 2);
        sendPart();
        return false;
    }

    void resendIfOverdue() {
        if (seat.nowMs() - sentMs >= resendMs) {
            resendMs = Math.min(2 * resendMs, MAX_RESEND_MS);
            sendPart();
        }
    }

    private void sendPart() {
        sentMs = seat.nowMs();
        byte[] part = Arrays.copyOfRange(snapshot, offset, offset + Math.min(PART_BYTES, snapshot.length - offset));
        seat.send(follower, new SnapshotPart(term, index, snapshot.length, offset, part));
    }
}
