package io.surety.control.catalog;

/** How much of the cluster a task may claim, the least first. It only ever rises. */
public enum Standing {
    /** It works through the past, with what all other work leaves. */
    BACKFILL,
    /** It is new, and goes after the running tasks of its priority until it has shown that it fits beside them. */
    TRIAL,
    /** It has its priority in full. */
    SETTLED
}
