package io.surety.api;

/** Halts a process whose id the cluster has given to another. */
public final class DisplacedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public DisplacedException(String node, String address) {
        super("a later process, last known at " + address + ", has taken over as node " + node
                + ", so this one must never vote or serve again; start it again only if that one is gone");
    }
}
