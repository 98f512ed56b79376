package io.surety.consensus;

/**
 * The heap that a machine may take while its replica catches up. One that its group cannot do without, which is called
 * needed, may take more. Called on the main loop.
 */
public interface MachineHeap {
    /** For a machine whose state is always small. */
    MachineHeap UNLIMITED = new MachineHeap() {
        @Override
        public long spareBytes(boolean needed) {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean reserveFor(byte[] snapshotStart, boolean needed) {
            return true;
        }

        @Override
        public void release() {}

        @Override
        public long heldBytes() {
            return 0;
        }

        @Override
        public void followsHeapOf(long leadersBytes) {}
    };

    /** How much it may still grow. Negative if it is full. */
    long spareBytes(boolean needed);

    /** Keeps other machines from what a snapshot will take, judging by its first bytes. False if that does not fit. */
    boolean reserveFor(byte[] snapshotStart, boolean needed);

    /** The snapshot has been restored, or given up. */
    void release();

    /** What the machine's state takes now. */
    long heldBytes();

    /** It is needed by a leader with so large a heap, which what it must take may have been sized for. */
    void followsHeapOf(long leadersBytes);
}
