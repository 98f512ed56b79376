/** Checksummed storage: logs of immutable per-slide values, and small whole files. */
package io.surety.storage;
